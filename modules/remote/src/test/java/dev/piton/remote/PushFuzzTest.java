package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Deadline;
import dev.piton.api.GitObject;
import dev.piton.api.RequestContext;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import dev.piton.remote.push.ReceivedPack;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Packs that Git does not write. Text is bytes, as ISO 8859-1. */
@Timeout(120)
class PushFuzzTest {
  private static final int OFFSET_DELTA = 6;
  private static final int REFERENCE_DELTA = 7;
  private static final String ALPHABET = "\0\n /.%014567<>\u0080\u00ff";

  private InMemoryRepository repository = new InMemoryRepository();
  private final Random random = new Random(38);

  /** Each layer is mutated below its checksums, so that the mutation reaches its parser. */
  @Test
  void mutatedPushIsRefusedOrYieldsItsTree() throws IOException {
    GitId parent = GitId.ZERO;
    int acceptedCount = 0;
    for (int round = 0; round < 6000; round++) {
      if (round % 50 == 0) {
        // The in-memory indexes take time in proportion to their drafts.
        repository = new InMemoryRepository();
        ChangesetId base = repository.landFiles(writeText("a", "1")).changeset();
        parent = repository.getGitIndex().readCommit(base).id();
      }
      int layer = round % 6;
      String blob = "content " + round;
      String copy = "" + (char) blob.length() + (char) 9 + "\u0090\u0007\u0002!!";
      String subtree =
          mutateIf(layer == 0)
              .apply(
                  formatEntry("100644 %git%%25git%25x", GitType.BLOB, blob)
                      + formatEntry("100755 b", GitType.BLOB, "content!!")
                      + formatEntry("120000 c", GitType.BLOB, blob));
      String tree = mutateIf(layer == 1).apply(formatEntry("40000 d", GitType.TREE, subtree));
      String commit = mutateIf(layer == 2).apply(formatCommit(tree, parent));
      String blobEntry = formatObject(GitType.BLOB, blob);
      String delta = mutateIf(layer == 3).apply(copy);
      List<String> entries =
          List.of(
              formatObject(GitType.COMMIT, commit),
              formatObject(GitType.TREE, tree),
              formatObject(GitType.TREE, subtree),
              blobEntry,
              random.nextBoolean()
                  ? formatObject(OFFSET_DELTA, "" + (char) blobEntry.length(), delta)
                  : formatObject(REFERENCE_DELTA, formatId(GitType.BLOB, blob), delta));
      String pack = addChecksum(mutateIf(layer == 4).apply(formatPackBody(entries)));
      long eventId = repository.getDrafts().readLastEventId();

      String response = push(mutateIf(layer == 5).apply(formatCommand(commit) + pack));

      int draftStart = response.indexOf("Draft ");
      if (draftStart >= 0) {
        acceptedCount++;
        ChangesetId draft = ChangesetId.parse(response.substring(draftStart + 6, draftStart + 70));
        GitObject.Commit derived = (GitObject.Commit) repository.getGitIndex().readCommit(draft);
        assertThat(GitCommitHeader.parse(derived.content()).tree())
            .isEqualTo(GitId.compute(GitType.TREE, toBytes(tree)));
      } else if (layer != 5 || response.contains("piton: ")) {
        assertThat(response).as("round %d", round).contains("piton: ");
        assertThat(repository.getDrafts().readLastEventId()).isEqualTo(eventId);
      }
    }
    assertThat(acceptedCount).isBetween(500, 4000);
  }

  @Test
  void refusesAPackPastEachLimit() {
    String megabyte = "\0".repeat(1 << 20);
    String megabyteSize = "\u0080\u0080@";
    String base = formatObject(GitType.BLOB, megabyte);
    String id = formatId(GitType.BLOB, megabyte);
    String gigabyteDelta =
        megabyteSize + "\u0080\u0080\u0080\u0080\u0004" + "\u00c0\u0010".repeat(1024);
    List<String> chain = new ArrayList<>(List.of(formatObject(GitType.BLOB, "x")));
    while (chain.size() <= 4096) {
      chain.add(formatObject(OFFSET_DELTA, "" + (char) chain.getLast().length(), "\1\1\1x"));
    }

    assertRefused(List.of(base, formatObject(REFERENCE_DELTA, id, gigabyteDelta)), "inflated");
    assertRefused(List.of("\u00b0\u0080\u0080\u0080\u0080\u0001"), "inflated pack size_bytes");
    assertRefused(chain, "delta chain depth=4096");
    assertRefused(List.of(formatObject(REFERENCE_DELTA, id, "\1\1\1x")), "lacks the base");
    assertRefused(List.of(formatObject(OFFSET_DELTA, "\0", "\1\1\1x")), "lacks the base");
    assertRefused(List.of("0" + deflateText(megabyte)), "exceeds its declared size");
    assertThatThrownBy(() -> readPack("PACK\0\0\0\2\u00ff\0\0\0"))
        .hasMessageContaining("pack object count");
  }

  @Test
  void packIsChargedToTheRequest() {
    RequestContext context =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void addParsedBytes(long sizeBytes) {
            Limits.checkLimit("budget size_bytes", sizeBytes, 100_000);
          }
        };

    ScopedValue.where(RequestContext.CURRENT, context)
        .run(() ->
            assertRefused(List.of(formatObject(GitType.BLOB, "x".repeat(200_000))), "budget"));
  }

  @Test
  void repeatedSubtreesAreBounded() throws IOException {
    String tree = formatEntry("100644 f", GitType.BLOB, "");
    List<String> entries = new ArrayList<>(List.of(formatObject(GitType.BLOB, "")));
    for (int depth = 0; depth < 40; depth++) {
      entries.add(formatObject(GitType.TREE, tree));
      tree =
          formatEntry("40000 a", GitType.TREE, tree) + formatEntry("40000 b", GitType.TREE, tree);
    }
    String commit = formatCommit(tree, GitId.ZERO).replaceFirst("parent .*\n", "");
    entries.addAll(List.of(formatObject(GitType.TREE, tree), formatObject(GitType.COMMIT, commit)));

    assertThat(push(formatCommand(commit) + addChecksum(formatPackBody(entries))))
        .contains("directory count=200001");
  }

  private String push(String request) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      new GitRemote(repository)
          .serveReceivePack(
              new RemoteUrl.Whole(null), ADMIN, new ByteArrayInputStream(toBytes(request)), output);
    } catch (PitonException e) {
      assertThat(e.getCode())
          .isIn(ErrorCode.INVALID_REQUEST, ErrorCode.NOT_FOUND, ErrorCode.TOO_LARGE);
      return "piton: " + e.getMessage();
    }
    return output.toString(ISO_8859_1);
  }

  /** A quarter of the results are unchanged. */
  private UnaryOperator<String> mutateIf(boolean isMutated) {
    return text -> {
      StringBuilder result = new StringBuilder(text);
      for (int count = isMutated ? random.nextInt(4) : 0; count > 0 && !result.isEmpty(); count--) {
        int index = random.nextInt(result.length());
        char special = ALPHABET.charAt(random.nextInt(ALPHABET.length()));
        switch (random.nextInt(5)) {
          case 0 -> result.setCharAt(index, (char) random.nextInt(256));
          case 1 -> result.setCharAt(index, special);
          case 2 -> result.insert(index, special);
          case 3 -> result.deleteCharAt(index);
          default -> result.setLength(index);
        }
      }
      return result.toString();
    };
  }

  private static void assertRefused(List<String> entries, String reason) {
    assertThatThrownBy(() -> readPack(addChecksum(formatPackBody(entries))))
        .isInstanceOf(PitonException.class)
        .hasMessageContaining(reason);
  }

  private static void readPack(String pack) throws IOException {
    ReceivedPack.read(new ByteArrayInputStream(toBytes(pack)));
  }

  private static String formatCommand(String commit) {
    String line =
        "%s %s refs/for/main\0report-status side-band-64k"
            .formatted(GitId.ZERO, GitId.compute(GitType.COMMIT, toBytes(commit)));
    return "%04x%s0000".formatted(line.length() + 4, line);
  }

  private static String formatCommit(String tree, GitId parent) {
    return "tree %s\nparent %s\nauthor A <a> 1 +0000\ncommitter C <c> 1 +0000\nencoding latin-1\n\nM\n"
        .formatted(GitId.compute(GitType.TREE, toBytes(tree)), parent);
  }

  private static String formatEntry(String modeAndName, GitType type, String content) {
    return modeAndName + "\0" + formatId(type, content);
  }

  private static String formatId(GitType type, String content) {
    return new String(GitId.compute(type, toBytes(content)).toBytes(), ISO_8859_1);
  }

  private static String formatObject(GitType type, String content) {
    return formatObject(type.getCode(), "", content);
  }

  private static String formatObject(int code, String base, String content) {
    StringBuilder header = new StringBuilder();
    int next = code << 4 | (content.length() & 0xf);
    for (int size = content.length() >> 4; size > 0; size >>= 7) {
      header.append((char) (next | 0x80));
      next = size & 0x7f;
    }
    return header.toString() + (char) next + base + deflateText(content);
  }

  private static String deflateText(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DeflaterOutputStream output = new DeflaterOutputStream(bytes)) {
      output.write(toBytes(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toString(ISO_8859_1);
  }

  private static String formatPackBody(List<String> entries) {
    byte[] header = ByteBuffer.allocate(8).putInt(2).putInt(entries.size()).array();
    return "PACK" + new String(header, ISO_8859_1) + String.join("", entries);
  }

  private static String addChecksum(String body) {
    return body + new String(GitId.createHasher().digest(toBytes(body)), ISO_8859_1);
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
