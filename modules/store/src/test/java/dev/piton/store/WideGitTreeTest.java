package dev.piton.store;

import static dev.piton.store.Lands.landOnTip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.GitObject;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A directory is hashed shard by shard, although Git orders its names differently. */
class WideGitTreeTest {
  /** Each sorts around a slash, or is escaped or substituted in Git. */
  private static final List<String> NAME_PARTS =
      List.of(
          "a",
          "a",
          "b",
          ".",
          "-",
          "0",
          " ",
          "é",
          "\uD83D\uDE00",
          "\uFB01",
          "%git%",
          "%%%FF",
          "\\.git");

  private final InMemoryRepository repository = new InMemoryRepository();

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void idEqualsThatOfAllEntriesSortedAtOnce(long seed, boolean hasBacklog) {
    Random random = new Random(seed);
    Map<String, String> pathsByName = new HashMap<>();
    List<ChangesetId> changesets = new ArrayList<>();
    while (changesets.size() < 40) {
      Map<String, FileEdit> edits = new HashMap<>();
      for (int count = 1 << random.nextInt(changesets.isEmpty() ? 1 : 12); count > 0; count--) {
        StringBuilder name = new StringBuilder(random.nextBoolean() ? "a" : "%");
        random
            .ints(random.nextInt(5), 0, NAME_PARTS.size())
            .forEach(index -> name.append(NAME_PARTS.get(index)));
        edits.computeIfAbsent(
            name.toString(),
            key -> {
              String path = pathsByName.remove(key);
              if (path != null) {
                return new FileEdit.Delete(RepositoryPath.of(path));
              }
              path = random.nextBoolean() ? key : key + "/file";
              pathsByName.put(key, path);
              return FileEdit.writeText(path, "content " + random.nextInt(100));
            });
      }
      changesets.add(landOnTip(repository, edits.values().toArray(FileEdit[]::new)));
      if (!hasBacklog) {
        readRootId(changesets.getLast());
      }
    }

    for (ChangesetId changeset : changesets.reversed()) {
      assertThat(readRootId(changeset))
          .isEqualTo(computeTreeId(repository.readChangeset(changeset).root()));
    }
  }

  private GitId readRootId(ChangesetId changeset) {
    GitObject.Commit commit = (GitObject.Commit) repository.getGitIndex().readCommit(changeset);
    return GitCommitHeader.parse(commit.content()).tree();
  }

  private GitId computeTreeId(TreeId id) {
    List<GitTreeEntry> entries = new ArrayList<>();
    addEntries(id, entries);
    return GitId.compute(GitType.TREE, GitTreeEntry.formatTree(entries));
  }

  private void addEntries(TreeId id, List<GitTreeEntry> entries) {
    for (Tree.Member member : repository.readTree(id).members()) {
      if (member instanceof Tree.Shard shard) {
        addEntries(shard.value().id(), entries);
      } else {
        GitId entryId =
            member.value() instanceof TreeValue.File file
                ? GitId.compute(GitType.BLOB, repository.readContent(file.blob().id()))
                : computeTreeId(((TreeValue.Directory) member.value()).id());
        entries.add(GitTreeEntry.of((Tree.Entry) member, entryId, false));
      }
    }
  }
}
