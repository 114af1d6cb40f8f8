package dev.piton.git;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.git.TestGitRepository.formatFile;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.Repository;
import dev.piton.model.Description;
import dev.piton.model.FileListWriter;
import dev.piton.model.GitCommitId;
import dev.piton.model.Text;
import dev.piton.testing.InMemoryRepository;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportVerificationTest extends GitFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void importsTreesWithRepeatedAndUnsortedNames(int seed) throws Exception {
    Random random = new Random(seed);
    git.addCommits(formatFile("x/f", "1") + formatFile("y/f", "2"));
    List<String> values = new ArrayList<>();
    for (String path : List.of("x", "y", "x/f", "y/f")) {
      values.add(git.runGit("rev-parse", "main:" + path));
    }
    for (int step = 0; step < 10; step++) {
      Map<String, String> expected = new TreeMap<>();
      List<String> entries = new ArrayList<>();
      for (String name : List.of("a", "a.b", "b")) {
        int index = random.nextInt(values.size());
        for (int count = random.nextInt(3); count > 0; count--) {
          entries.add(formatEntry(index < 2 ? "40000" : "100644", name, values.get(index)));
          expected.put(index < 2 ? name + "/f" : name, index % 2 == 0 ? "1" : "2");
        }
      }
      Collections.shuffle(entries, random);
      commitTree(entries);
      commitTree(entries.stream().distinct().toList());

      importMain();

      assertThat(readMainFiles()).isEqualTo(expected);
    }
  }

  @Test
  void stopsAtTwoValuesOfOneNameUntilTheTreeIsReplaced() throws Exception {
    git.addCommits(formatFile("x/f", "1"));
    commitTree(
        List.of(
            formatEntry("100644", "a", git.runGit("rev-parse", "main:x/f")),
            formatEntry("40000", "a", git.runGit("rev-parse", "main:x"))));

    assertThatThrownBy(this::importMain)
        .hasMessageContainingAll(git.runGit("rev-parse", "main"), "path=\"a\"", "git replace");

    git.runGit("replace", git.runGit("rev-parse", "main:"), git.runGit("rev-parse", "main^:x"));
    importMain();
    assertThat(readMainFiles()).isEqualTo(Map.of("f", "1"));
  }

  @Test
  void countsEmptyDirectoriesAndMalformedEntries() throws Exception {
    git.addCommits(formatFile("f", "1"));
    String blob = git.runGit("rev-parse", "main:f");
    commitTree(
        List.of(
            formatEntry("40000", "empty", git.runGit("mktree")),
            formatEntry("100664", "f", blob),
            formatEntry("100644", "g", blob),
            formatEntry("100644", "g", blob)));

    assertThat(importMain().omissions())
        .isEqualTo(Map.of(Omission.EMPTY_DIRECTORIES, 1L, Omission.MALFORMED_ENTRIES, 2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ":", ":d", ":d/a"})
  void stopsIfAReplaceRefChangesTheLastImportedCommit(String suffix) throws Exception {
    git.addCommits(formatFile("d/a", "replaced"));
    git.runGit("branch", "-m", "main", "other");
    git.addCommits(formatFile("d/a", "original"));
    String original = git.runGit("rev-parse", "main" + suffix);
    git.runGit("replace", original, git.runGit("rev-parse", "other" + suffix));
    importMain();
    git.runGit("replace", "--delete", original);
    git.addCommits(formatFile("b", "new"));

    assertThatThrownBy(this::importMain)
        .hasMessageContainingAll(git.runGit("rev-parse", "main^"), "\"d/a\"");
    assertThat(repository.readMain().sequence()).isEqualTo(1);

    repository.landFiles(writeText("d/a", "original"));
    importMain();
    assertThat(readMainFiles()).isEqualTo(Map.of("d/a", "original", "b", "new"));
  }

  @Test
  void namesTheCommitWhoseChangesetHasOtherFilesInEveryRun() throws Exception {
    git.addCommits(
        IntStream.range(0, 500)
            .mapToObj(index -> formatFile("d/" + index, "1"))
            .collect(Collectors.joining()),
        formatFile("d/77", "2") + formatFile("d/400", "2"),
        formatFile("b", "3"));
    Repository faulty =
        rewriteImports(commit ->
            commit.files().getFileCount() == 2 ? dropFiles(commit.description()) : commit);

    assertThatThrownBy(() -> importMain(faulty))
        .hasMessageContainingAll(git.runGit("rev-parse", "main^"), "[\"d/400\", \"d/77\"]");
    assertThatThrownBy(this::importMain).hasMessageContaining("[\"d/400\", \"d/77\"]");
  }

  @Test
  void resumedImportChecksTheBatchBeforeTheLastOneToo() throws Exception {
    git.addCommits(formatFile("a", "1"));
    git.addCommits(
        Collections.nCopies(GitImporter.MAX_BATCH_COMMIT_COUNT + 1, "").toArray(String[]::new));
    List<ImportedCommit> commits = new ArrayList<>();
    InMemoryRepository target = repository;
    repository = new InMemoryRepository();
    importMain(
        rewriteImports(commit -> {
          commits.add(dropFiles(commit.description()));
          return commit;
        }));
    repository = target;
    for (ImportedCommit commit : commits) {
      repository.land(
          InMemoryRepository.ADMIN,
          new LandRequest.OfImport(
              UUID.randomUUID().toString(), repository.readMain().changeset(), List.of(commit)));
    }

    assertThatThrownBy(this::importMain).hasMessageContaining("including [\"a\"]");
  }

  @Test
  void findsAnOldDifferenceThatAnEarlierReleaseImported() throws Exception {
    git.addCommits(formatFile("a", "1"));
    git.addCommits(
        Collections.nCopies(GitImporter.MAX_BATCH_COMMIT_COUNT + 1, "").toArray(String[]::new));
    for (String commit : git.readLog("%H")) {
      Description description =
          new Description(
              "A <a>",
              "",
              Instant.EPOCH.atOffset(ZoneOffset.UTC),
              Text.empty(),
              new GitCommitId(commit),
              null,
              Text.empty(),
              Map.of());
      repository.land(
          InMemoryRepository.ADMIN,
          new LandRequest.OfImport(
              commit, repository.readMain().changeset(), List.of(dropFiles(description))));
    }

    assertThatThrownBy(this::importMain).hasMessageContaining("including [\"a\"]");
  }

  @Test
  void resumesFromAShallowCloneOnlyIfItHasTheLastImportedCommit() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("a", "2"));
    importMain();
    git.addCommits(formatFile("a", "3"), formatFile("a", "4"));
    Path clone = directory.resolve("clone");
    git.runGit(
        "clone", "--bare", "--depth=2", git.directory().toUri().toString(), clone.toString());
    git = new TestGitRepository(clone);

    assertThatThrownBy(this::importMain).hasMessageContaining("git fetch --unshallow");

    git.runGit("fetch", "--deepen=1");
    assertThat(importMain().sequence()).isEqualTo(4);
  }

  private static ImportedCommit dropFiles(Description description) {
    return new ImportedCommit(description, new FileListWriter(_ -> {}).finishList());
  }

  private Repository rewriteImports(UnaryOperator<ImportedCommit> rewriter) {
    return FaultyRepository.wrap(
        repository,
        (name, arguments) -> {
          if (name.equals("land")
              && arguments[1] instanceof LandRequest.OfImport(var key, var tip, var commits)) {
            arguments[1] =
                new LandRequest.OfImport(key, tip, commits.stream().map(rewriter).toList());
          }
        });
  }

  private static String formatEntry(String mode, String name, String id) {
    return mode + " " + name + "\0" + new String(HexFormat.of().parseHex(id), ISO_8859_1);
  }

  private void commitTree(List<String> entries) throws Exception {
    git.addRawCommit(
        git.writeObject("tree", String.join("", entries)),
        "author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\nm\n");
  }
}
