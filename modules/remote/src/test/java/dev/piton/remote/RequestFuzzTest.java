package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Any input is served or refused, and no other exception escapes. */
@Timeout(120)
class RequestFuzzTest {
  private final Random random = new Random(1);

  @Test
  void servesOrRefusesEveryRequest() throws IOException {
    InMemoryRepository repository = new InMemoryRepository();
    List<String> lines =
        new ArrayList<>(
            List.of(
                "done",
                "wait-for-done",
                "deepen 0",
                "deepen 2",
                "deepen 2147483646",
                "deepen 999999999999999999",
                "deepen -1",
                "deepen-relative",
                "deepen-since 0",
                "deepen-not main",
                "filter blob:limit=999999999999999999g",
                "filter combine:tree%3A1+blob:none",
                "filter tree:999999999",
                "ref-prefix refs/drafts/" + "0".repeat(64),
                "symrefs",
                ""));
    for (int version = 0; version < 4; version++) {
      var changeset = repository.landFiles(writeText("d/a", "" + version)).changeset();
      String id = repository.getGitIndex().readCommit(changeset).id().toString();
      lines.addAll(List.of("want " + id, "want " + id, "have " + id, "shallow " + id));
    }
    String firstWant = lines.getLast().replace("shallow", "want") + " multi_ack_detailed no-done";
    GitRemote remote = new GitRemote(repository);
    int packCount = 0;

    for (int round = 0; round < 20_000; round++) {
      boolean isV2 = random.nextBoolean();
      String command = random.nextInt(8) == 0 ? "command=ls-refs" : "command=fetch";
      String body =
          (isV2 ? formatPacket(command) + "0001" : formatPacket(firstWant))
              + random
                  .ints(random.nextInt(7), 0, lines.size())
                  .mapToObj(index -> formatPacket(lines.get(index)))
                  .collect(Collectors.joining())
              + (isV2 ? "0000" : "0000" + formatPacket("done"));
      String url = List.of("/git/repo.git", "/git/paths/d/a,e", "/git/view/d@2").get(round % 3);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      try {
        remote.serveUploadPack(
            RemoteUrl.parse(round % 7 == 0 ? mutateText(url) : url),
            isV2 ? "version=2" : null,
            new ByteArrayInputStream(
                (round % 2 == 0 ? mutateText(body) : body).getBytes(ISO_8859_1)),
            new RemoteResponse(output, false, _ -> {}));
        packCount += output.toString(ISO_8859_1).contains("PACK") ? 1 : 0;
      } catch (PitonException e) {
        assertThat(e.getCode())
            .as(body)
            .isIn(ErrorCode.INVALID_REQUEST, ErrorCode.NOT_FOUND, ErrorCode.TOO_LARGE);
      }
    }

    assertThat(packCount).isGreaterThan(1000);
  }

  @Test
  void parsesOrRejectsEveryObject() {
    String tree = "40000 d\0" + "i".repeat(20) + "100644 f\0" + "j".repeat(20);
    String commit =
        "tree %1$s\nparent %1$s\ncommitter A <a> 1 +0000\n\nm".formatted("1".repeat(40));
    int rejectionCount = 0;
    for (int round = 0; round < 20_000; round++) {
      try {
        byte[] content = mutateText(round % 2 == 0 ? tree : commit).getBytes(ISO_8859_1);
        assertThat(GitCommitHeader.parseCommitTime(content)).isLessThan(Long.MAX_VALUE);
        assertThat(
                round % 2 == 0 ? GitTreeEntry.parseTree(content) : GitCommitHeader.parse(content))
            .isNotNull();
      } catch (PitonException _) {
        rejectionCount++;
      }
    }

    assertThat(rejectionCount).isBetween(1000, 19_000);
  }

  private static String formatPacket(String line) {
    return "%04x%s\n".formatted(line.length() + 5, line);
  }

  private String mutateText(String text) {
    int index = random.nextInt(text.length());
    String start = text.substring(0, index);
    return switch (random.nextInt(4)) {
      case 0 -> start;
      case 1 -> start + (char) random.nextInt(256) + text.substring(index + 1);
      case 2 -> start + "0f%@,/. \n".charAt(random.nextInt(9)) + text.substring(index);
      default -> start + text.substring(random.nextInt(text.length()));
    };
  }
}
