package dev.piton.remote;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.eclipse.jgit.api.Git;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FetchTest extends RemoteFixture {
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "2, false", "2, true"})
  void clonesAndPullsEveryKindOfFile(int version, boolean isCompressed) throws Exception {
    protocolVersion = version;
    compresses = isCompressed;
    String large = "0123456789abcdef\n".repeat(200_000);
    List<FileEdit> files = new ArrayList<>();
    IntStream.range(0, 300)
        .forEach(index -> files.add(writeText("wide/f" + index, "" + index % 7)));
    files.addAll(
        List.of(
            writeText("e/c", "directory"),
            writeText("e-x", ""),
            writeText("e.y", "x".repeat(0xffff)),
            writeText("copy/c", "directory"),
            writeText("large", large)));
    repository.landFiles(files);
    repository.landFiles(deleteFile("wide/f3"), writeText("wide/f4", "new"));

    runGit("clone -q " + getUrl() + " a");
    repository.landFiles(writeText("e/d", "pulled"));
    sentBytes.set(0);
    runGit("-C a pull -q --ff-only");

    assertComplete("a");
    assertThat(sentBytes.get()).isLessThan(3000);
    assertThat(runGit("-C a rev-list HEAD").lines())
        .containsExactly(readGitId(3), readGitId(2), readGitId(1));
    assertThat(directory.resolve("a/large")).hasContent(large);
    assertThat(directory.resolve("a/e/d")).hasContent("pulled");
    assertThat(runGit("-C a ls-files").lines()).hasSize(305);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void clonesAnEmptyRepository(int version) throws Exception {
    protocolVersion = version;

    assertThat(runGit("clone " + getUrl("repo") + " a")).contains("empty repository");
  }

  @Test
  void fetchesACommitByIdInTwoRequests() throws Exception {
    landVersions(3);
    runGit("init -q a");

    runGit("-C a fetch -q --no-tags --depth=1 " + getUrl() + " +" + readGitId(2) + ":refs/x");

    assertThat(requestCount).hasValue(2);
    assertThat(runGit("-C a show refs/x:d/a")).isEqualTo("2");
    assertComplete("a");
    assertThatThrownBy(() -> runGit("-C a fetch " + getUrl() + " " + "1".repeat(40)))
        .hasMessageContaining("not our ref 1111");
  }

  @Test
  void fetchesAStackOfDraftsByItsRefOnly() throws Exception {
    landVersions(2);
    ChangesetId lower = createDraft(repository.resolveSequence(1), writeText("lower", "1"));
    ChangesetId upper = createDraft(lower, writeText("upper", "2"));
    runGit("clone -q " + getUrl() + " a");

    runGit("-C a fetch -q origin refs/drafts/" + upper);

    assertThat(runGit("-C a rev-list FETCH_HEAD").lines())
        .containsExactly(readGitId(upper), readGitId(lower), readGitId(1));
    assertThat(Revision.parse("git:" + readGitId(lower)).resolveId(repository)).isEqualTo(lower);
    assertThat(runGit("ls-remote --symref " + getUrl()).lines())
        .containsExactly(
            "ref: refs/heads/main\tHEAD",
            readGitId(2) + "\tHEAD",
            readGitId(2) + "\trefs/heads/main");
    assertThatThrownBy(() -> runGit("-C a fetch origin refs/drafts/" + "0".repeat(64)))
        .hasMessageContaining("couldn't find remote ref");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void negotiatesPastManyLocalCommits(int version) throws Exception {
    protocolVersion = version;
    repository.landFiles(writeText("large", "x".repeat(100_000)));
    runGit("clone -q " + getUrl() + " a");
    runGit(
        "-C a fast-import --quiet",
        "reset refs/heads/local\nfrom HEAD\n"
            + "commit refs/heads/local\ncommitter A <a> 4000000000 +0000\ndata 0\n".repeat(100));
    landVersions(2);
    sentBytes.set(0);

    runGit("-C a fetch -q");

    assertThat(sentBytes.get()).isLessThan(5000);
    assertComplete("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"blob:none", "tree:0", "tree:1", "tree:2", "blob:limit=1k"})
  void partialCloneHasTheObjectsThatGitSendsAndFetchesTheRest(String filter) throws Exception {
    repository.landFiles(
        writeText("big", "x".repeat(1024)), writeText("d/e/small", "x".repeat(1023)));
    landVersions(3);
    runGit("clone -q --bare " + getUrl() + " full");
    runGit("-C full config uploadpack.allowFilter true");

    runGit("clone -q --no-checkout --no-local --filter=" + filter + " full expected");
    runGit("clone -q --no-checkout --filter=" + filter + " " + getUrl() + " a");

    assertThat(listObjects("a")).isEqualTo(listObjects("expected"));
    runGit("-C a checkout -q main");
    assertThat(runGit("-C a blame -s d/a")).endsWith("1) 3");
    assertThat(Files.size(directory.resolve("a/big"))).isEqualTo(1024);
  }

  /** Files swap their paths, so that most objects repeat at other depths. */
  @Test
  void sendsEachObjectOnceWhateverMovesWhere() throws Exception {
    Random random = new Random(1);
    List<String> directories = List.of("a", "b", "a/x", "b/x", "c/y/x");
    for (int round = 0; round < 300; round++) {
      String parent = directories.get(random.nextInt(directories.size()));
      repository.landFiles(
          writeText(parent + "/f" + random.nextInt(2), "" + random.nextInt(3)),
          writeText("round", "" + round));
    }

    runGit("-c transfer.fsckObjects=true clone -q " + getUrl() + " a");

    assertComplete("a");
    assertThat(runGit("-C a count-objects -v")).contains("in-pack: " + listObjects("a").size());
  }

  /** libgit2 needs that. */
  @Test
  void shallowLinesHaveNoNewline() throws Exception {
    landVersions(2);
    String request = "0032want " + readGitId(2) + "\n000ddeepen 1\n0000";

    assertThat(new String(serveRequest(request), UTF_8))
        .isEqualTo("0034shallow " + readGitId(2) + "0000");
  }

  @Test
  void memoryDoesNotGrowWithTheVersionsOfAWideDirectory() throws Exception {
    repository.landFiles(
        IntStream.range(0, 4000).mapToObj(index -> writeText("d/f" + index, "")).toList());
    landVersions(100);
    String request = "0032want " + readGitId(101) + "\n00000009done\n";
    LongAccumulator heldBytes = new LongAccumulator(Math::max, 0);
    RequestContext context =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void holdMemory(long sizeBytes) {
            heldBytes.accumulate(sizeBytes);
          }
        };

    byte[] response =
        ScopedValue.where(RequestContext.CURRENT, context).call(() -> serveRequest(request));

    assertThat(new String(response, UTF_8)).contains("PACK");
    assertThat(heldBytes.get()).isBetween(1L << 20, 8L << 20);
  }

  private byte[] serveRequest(String body) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    remote.serveUploadPack(
        new RemoteUrl.Whole(null),
        null,
        new ByteArrayInputStream(body.getBytes(UTF_8)),
        new RemoteResponse(output, false, _ -> {}));
    return output.toByteArray();
  }

  @Test
  void jgitClonesAndFetches() throws Exception {
    landVersions(3);
    try (Git clone =
        Git.cloneRepository()
            .setURI(getUrl())
            .setDirectory(directory.resolve("a").toFile())
            .call()) {
      Tip tip = repository.landFiles(writeText("d/a", "pulled"));
      clone.pull().call();
      assertThat(clone.getRepository().resolve("HEAD").name())
          .isEqualTo(readGitId(tip.changeset()));
    }
    Git.cloneRepository()
        .setURI(getUrl())
        .setDepth(2)
        .setDirectory(directory.resolve("b").toFile())
        .call()
        .close();

    assertComplete("a");
    assertThat(directory.resolve("b/d/a")).hasContent("pulled");
    assertThat(runGit("-C b rev-list --count HEAD")).isEqualTo("2");
  }

  @Test
  void gitPrintsEachRefusal() throws Exception {
    landVersions(1);
    runGit("clone -q " + getUrl() + " a");

    assertThatThrownBy(() -> runGit("clone " + getUrl("other.git") + " b"))
        .hasMessageContaining("is not /git/repo.git");
    assertThatThrownBy(() -> runGit("clone --filter=sparse:oid=main:x " + getUrl() + " b"))
        .hasMessageContaining("is not blob:none");
  }

  private void landVersions(int count) {
    for (int version = 1; version <= count; version++) {
      repository.landFiles(writeText("d/a", version + "\n"));
    }
  }
}
