package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Ref;
import dev.piton.api.RefService;
import dev.piton.git.ImportProgress;
import dev.piton.git.Omission;
import dev.piton.model.ChangesetId;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ImportedHistoryTest extends RemoteFixture {
  private static final String HASH_OBJECT = "-C source hash-object --literally -w --stdin -t ";
  private static final long START_SECONDS = 1_700_000_000;

  @BeforeEach
  void createSource() throws Exception {
    runGit("init -q --bare -b main source");
    runGit("-C source config uploadpack.allowAnySHA1InWant true");
  }

  /** Git's own server gets the same commands, on the same history of merges. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void anySequenceOfFetchesLeavesTheHistoryThatGitWould(int version, int seed) throws Exception {
    protocolVersion = version;
    Random random = new Random(seed);
    // The limit is reached among the commits of some fetches, and among the trees of the others.
    maxPlanBytes = seed % 2 == 0 ? 6000 : Long.MAX_VALUE;
    List<String> tips = createMerges(random);
    for (String clone : List.of("expected", "actual")) {
      runGit("init -q --bare " + clone);
    }
    boolean isShallow = false;
    for (int index = 0; index < tips.size(); index += 1 + random.nextInt(3)) {
      runGit("-C source update-ref refs/heads/main " + tips.get(index));
      importBranch("source");
      String option =
          switch (random.nextInt(6)) {
            case 0, 1 -> " --depth=" + (1 + random.nextInt(5));
            case 3, 4 -> " --shallow-since=" + (START_SECONDS + random.nextInt(2 * index + 2));
            case 2 -> isShallow ? " --unshallow" : "";
            default -> "";
          };
      String refspec =
          random.nextInt(4) == 0 && !option.contains("unshallow")
              ? " +" + tips.get(random.nextInt(index + 1)) + ":refs/heads/old"
              : " +main:main";
      try {
        runGit(
            "-C expected fetch -q" + option + " file://" + directory.resolve("source") + refspec);
      } catch (IOException e) {
        // Git can name a shallow commit that it does not send, and later fails to deepen that.
        assertThat(e.getMessage())
            .containsAnyOf("no commits selected", "error in object: unshallow");
        if (e.getMessage().contains("unshallow")) {
          runGit("-C actual fetch -q" + option + " " + getUrl() + refspec);
          break;
        }
        assertThatThrownBy(() -> runGit("-C actual fetch -q" + option + " " + getUrl() + refspec))
            .hasMessageContaining("no commits selected");
        continue;
      }
      runGit("-C actual fetch -q" + option + " " + getUrl() + refspec);

      assertThat(runGit("-C actual rev-list --all --objects"))
          .as("after fetch%s%s", option, refspec)
          .isEqualTo(runGit("-C expected rev-list --all --objects"));
      isShallow = runGit("-C actual rev-parse --is-shallow-repository").equals("true");
    }
    runGit("-C actual fsck --strict");
    assertThat(relayCount.get() > 0).isEqualTo(seed % 2 == 0);
    assertThat(earlyKeepAliveCount.get() > 0).isEqualTo(seed % 2 == 0);
  }

  static Stream<Arguments> listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 10))
        .mapToObj(seed -> Arguments.of(seed % 3 == 0 ? 0 : 2, seed));
  }

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void deepensByCountAndByDate(int version) throws Exception {
    protocolVersion = version;
    runGit("-C source update-ref refs/heads/main " + createMerges(new Random(7)).getLast());
    importBranch("source");
    String source = "file://" + directory.resolve("source");

    for (String command :
        List.of(
            "clone -q --bare --depth=2 URL NAME",
            "-C NAME fetch -q --deepen=3 origin main",
            "-C NAME fetch -q --shallow-since=" + (START_SECONDS + 40) + " origin main",
            "-C NAME fetch -q --unshallow origin main")) {
      runGit(command.replace("URL", source).replace("NAME", "expected"));
      runGit(command.replace("URL", getUrl()).replace("NAME", "actual"));

      assertThat(runGit("-C actual rev-list main"))
          .as(command)
          .isEqualTo(runGit("-C expected rev-list main"));
    }
    assertComplete("actual");
  }

  /** The first cache is too small for the trees, and the second serves them again. */
  @ParameterizedTest
  @CsvSource({"100, --depth=1", "100, --depth=1000", "100000, --depth=1", "100000, --depth=1000"})
  void bloblessCloneHasTheObjectsThatGitWouldSend(long maxKeptBytes, String depth)
      throws Exception {
    remote = new GitRemote(repository, maxKeptBytes);
    runGit("-C source config uploadpack.allowFilter true");
    runGit("-C source update-ref refs/heads/main " + createMerges(new Random(5)).getLast());
    for (String name : List.of("first", "second")) {
      importBranch("source");
      String clone = "clone -q --bare --filter=blob:none " + depth + " ";
      runGit(clone + "file://" + directory.resolve("source") + " expected-" + name);
      for (String copy : List.of("-cold", "-warm")) {
        runGit(clone + getUrl() + " " + name + copy);
        assertThat(listObjects(name + copy)).isEqualTo(listObjects("expected-" + name));
      }
      addMalformedCommit();
    }
  }

  @Test
  void existingCloneOnlyChangesItsUrl() throws Exception {
    runGit("-C source update-ref refs/heads/main " + createMerges(new Random(1)).getLast());
    addMalformedCommit();
    runGit("clone -q source old");
    importBranch("source");
    repository.landFiles(writeText("landed", "1"));

    runGit("-C old remote set-url origin " + getUrl());
    runGit("-C old pull -q --ff-only");
    runGit("clone -q " + getUrl() + " new");

    assertThat(runGit("-C new rev-list --objects HEAD"))
        .isEqualTo(runGit("-C old rev-list --objects HEAD"));
    assertThat(runGit("-C new rev-parse HEAD^")).isEqualTo(runGit("-C source rev-parse main"));
    assertThat(directory.resolve("new/landed")).exists();
  }

  @Test
  void secondImportAddsWhatTheFirstCloneLackedAndChangesNoId() throws Exception {
    List<String> tips = createMerges(new Random(2));
    runGit("-C source update-ref refs/heads/main " + tips.getLast());
    addMalformedCommit();
    runGit("init -q --bare -b main partial");
    String firstParents = runGit("-C source rev-list --first-parent main");
    runGit(
        "-C source pack-objects -q ../partial/objects/pack/pack",
        (runGit("-C source rev-list --objects --no-walk --stdin", firstParents + "\n") + "\n")
            .concat(runGit("-C source rev-list main") + "\n"));
    Files.writeString(
        directory.resolve("partial/refs/heads/main"),
        firstParents.lines().findFirst().get() + "\n");

    assertThat(importBranch("partial").omissions()).containsKey(Omission.ORIGINAL_COMMITS);
    String landed = readGitId(repository.landFiles(writeText("landed", "1")).changeset());
    runGit("clone -q --depth=1 " + getUrl() + " shallow");
    assertThatThrownBy(() -> runGit("clone -q " + getUrl() + " full"))
        .hasMessageContaining("`piton import` from a complete clone");

    assertThat(importBranch("source").omissions()).doesNotContainKey(Omission.ORIGINAL_COMMITS);
    runGit("clone -q " + getUrl() + " full");
    assertThat(runGit("-C full rev-parse HEAD")).isEqualTo(landed);
  }

  @Test
  void archivesTheCommitsAfterASubstitutedNameOfAnotherCluster() throws Exception {
    String message = "m\n\nPiton-Changeset: " + "1".repeat(64) + "\n";
    runGit(
        "-C source fast-import --quiet",
        "commit refs/heads/main\ncommitter C <c> 1 +0000\ndata %d\n%sM 100644 inline %s\ndata 0\n"
            .formatted(message.length(), message, "%git%.GIT"));
    addSignedCommit(runGit("-C source rev-parse main^{tree}"));
    importBranch("source");

    runGit("clone -q " + getUrl() + " a");

    assertThat(runGit("-C a rev-list HEAD")).isEqualTo(runGit("-C source rev-list main"));
  }

  @Test
  void historyFromAShallowCloneIsShallow() throws Exception {
    runGit("-C source update-ref refs/heads/main " + createMerges(new Random(3)).getLast());
    runGit("clone -q --bare --depth=3 file://" + directory.resolve("source") + " shallow");
    importBranch("shallow");

    runGit("clone -q " + getUrl() + " a");

    assertComplete("a");
    assertThat(runGit("-C a rev-parse --is-shallow-repository")).isEqualTo("true");
  }

  @Test
  void shallowSourceDoesNotCutACompleteHistory() throws Exception {
    runGit("init -q -b main work");
    commitFile("first");
    importBranch("work");
    runGit("clone -q " + getUrl() + " a");
    runGit("-C work checkout -q -b side");
    for (int index = 0; index < 6; index++) {
      commitFile("side" + index);
    }
    runGit("-C work checkout -q main");
    runGit("-C work merge -q --no-ff -m Merge side");
    runGit("clone -q --bare --depth=3 file://" + directory.resolve("work") + " shallow");

    assertThat(importBranch("shallow").omissions()).containsKey(Omission.ORIGINAL_COMMITS);
    importBranch("work");

    runGit("-C a pull -q");
    assertThat(runGit("-C a rev-list HEAD")).isEqualTo(runGit("-C work rev-list main"));
  }

  @Test
  void importsACommitThatWasPickedFromADraft() throws Exception {
    runGit("init -q -b main work");
    commitFile("first");
    importBranch("work");
    ChangesetId draft = createDraft(repository.readMain().changeset(), writeText("proposed", "1"));
    runGit("-C work fetch -q " + getUrl() + " refs/drafts/" + draft);
    runGit("-C work cherry-pick FETCH_HEAD");
    commitFile("later");

    importBranch("work");

    assertThat(readGitId(3)).isEqualTo(runGit("-C work rev-parse main"));
  }

  @Test
  void importOfAMirrorCarriesTheTagsOfImportedCommits() throws Exception {
    runGit("init -q -b main work");
    commitFile("first");
    importBranch("work");
    repository.landFiles(writeText("landed", "1"));
    runGit("-C work tag imported");
    runGit("-C work pull -q " + getUrl());
    runGit("-C work tag mirrored");

    ImportProgress result = importBranch("work");

    assertThat(result.importedCount()).isZero();
    assertThat(result.omissions()).containsEntry(Omission.TAGS, 1L);

    assertThat(RefService.listRefs(repository, ""))
        .extracting(Ref::changeset)
        .containsExactly(repository.resolveSequence(1));
  }

  @Test
  void excludesTheHistoryOfAnAnnotatedTag() throws Exception {
    runGit("init -q -b main work");
    for (String name : List.of("first", "second", "third")) {
      commitFile(name);
    }
    runGit("-C work tag -a -m Release v1 HEAD~2");
    importBranch("work");

    runGit("clone -q --shallow-exclude v1 " + getUrl() + " a");

    assertThat(runGit("-C a rev-list --count HEAD")).isEqualTo("2");
  }

  @Test
  void hintWithItsSuffixRejectsALongerName() throws Exception {
    repository.landFiles(writeText("libs/core/a", "1"));
    runGit("ls-remote " + getUrl("paths/libs/core@main.git"));
    assertThatThrownBy(() -> runGit("ls-remote " + getUrl("paths/libs/core@main-tools")))
        .isInstanceOf(IOException.class);
  }

  private void commitFile(String name) throws Exception {
    Files.writeString(directory.resolve("work/" + name), name);
    runGit("-C work add -A");
    runGit("-C work commit -q -m " + name);
  }

  /** Returns the commits of main, which merges three long-lived branches, and they each other. */
  private List<String> createMerges(Random random) throws Exception {
    StringBuilder stream = new StringBuilder();
    int[] marks = {1, 1, 1, 1};
    for (int mark = 1; mark <= 90; mark++) {
      int branch = mark == 1 || random.nextBoolean() ? 0 : random.nextInt(marks.length);
      int merged = marks[random.nextInt(marks.length)];
      String content = "v" + random.nextInt(40);
      stream
          .append("commit refs/side/b%d\nmark :%d\n".formatted(branch, mark))
          .append("committer C <c> %d +0000\ndata 0\n".formatted(START_SECONDS + mark))
          .append(mark == 1 ? "" : "from :" + marks[branch] + "\n")
          .append(merged != marks[branch] && random.nextBoolean() ? "merge :" + merged + "\n" : "")
          .append(
              "M 100644 inline d%d/f%d\ndata %d\n%s\n"
                  .formatted(random.nextInt(3), random.nextInt(3), content.length(), content));
      marks[branch] = mark;
    }
    runGit("-C source fast-import --quiet", stream.toString());
    return new ArrayList<>(
        runGit("-C source rev-list --first-parent --reverse refs/side/b0").lines().toList());
  }

  /** A signed commit in Latin-1, whose tree has a legacy mode and an empty directory. */
  private void addMalformedCommit() throws Exception {
    String tree =
        "40000 empty\0"
            + toRawId(runGit(HASH_OBJECT + "tree", ""))
            + "100664 legacy\0"
            + toRawId(runGit(HASH_OBJECT + "blob", "legacy"));
    addSignedCommit(runGit(HASH_OBJECT + "tree", tree));
  }

  private void addSignedCommit(String tree) throws Exception {
    String commit =
        "tree %s\nparent %s\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\nencoding latin1\ngpgsig x\n y\n\ncaf\u00e9\n"
            .formatted(tree, runGit("-C source rev-parse main"));
    runGit("-C source update-ref refs/heads/main " + runGit(HASH_OBJECT + "commit", commit));
  }

  private static String toRawId(String hex) {
    return new String(HexFormat.of().parseHex(hex), ISO_8859_1);
  }
}
