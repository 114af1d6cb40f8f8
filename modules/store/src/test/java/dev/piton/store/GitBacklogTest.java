package dev.piton.store;

import static dev.piton.store.Lands.landOnTip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a backlog, root ids come from trees that are edited in memory and recorded later. */
class GitBacklogTest {
  /** They sort differently as files and as directories, and some need a substitute in Git. */
  private static final List<String> NAMES = List.of("a", "a.b", "a0", "é", "%git%a", "%%%FF");

  private static final int CHANGESET_COUNT = 300;

  private final InMemoryRepository repository = new InMemoryRepository();
  private final GitIndex index = repository.getGitIndex();
  private final Set<RepositoryPath> files = new TreeSet<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void editedRootsEqualThoseDerivedFromContent(long seed) {
    Random random = new Random(seed);
    InMemoryRepository peer = new InMemoryRepository();
    List<ChangesetId> changesets = new ArrayList<>();
    List<GitId> rootIds = new ArrayList<>();
    List<GitId> childIds = new ArrayList<>();
    while (changesets.size() < CHANGESET_COUNT) {
      FileEdit[] edits = generateEdits(random);
      changesets.add(landOnTip(repository, edits));
      // The peer never has a backlog.
      rootIds.add(readRootId(peer.getGitIndex(), landOnTip(peer, edits)));
      listEntries(peer, peer.readMain().root()).stream()
          .filter(entry -> entry.mode() == FileMode.DIRECTORY)
          .forEach(entry -> childIds.add(entry.id()));
    }
    index.readCommit(changesets.getLast());

    assertThat(changesets).map(changeset -> readRootId(index, changeset)).isEqualTo(rootIds);
    assertThat(index.findAllObjects(rootIds, GitIndex.Absence.UNCERTAIN))
        .hasOnlyElementsOfType(GitObject.Directory.class);
    assertThat(index.findAllObjects(childIds, GitIndex.Absence.NO_COMMIT))
        .as("trees that the backlog left unrecorded")
        .hasAtLeastOneElementOfType(GitObject.Missing.class);
    for (int position = CHANGESET_COUNT - 1; position >= 0; position -= 7) {
      TreeId root = repository.readChangeset(changesets.get(position)).root();
      assertThat(
              GitId.compute(GitType.TREE, GitTreeEntry.formatTree(listEntries(repository, root))))
          .isEqualTo(rootIds.get(position));
    }
    assertThat(index.findAllObjects(childIds, GitIndex.Absence.NO_OBJECT))
        .hasOnlyElementsOfType(GitObject.Directory.class);
  }

  private static List<GitTreeEntry> listEntries(InMemoryRepository source, TreeId tree) {
    List<GitTreeEntry> entries = new ArrayList<>();
    GitTreeEntry.addEntries(
        source.readTree(tree), source.getGitIndex().readIdLists(List.of(tree)).getFirst(), entries);
    return entries;
  }

  private static GitId readRootId(GitIndex index, ChangesetId changeset) {
    return GitCommitHeader.parse(((GitObject.Commit) index.readCommit(changeset)).content()).tree();
  }

  private FileEdit[] generateEdits(Random random) {
    Map<RepositoryPath, FileEdit> edits = new TreeMap<>(Comparator.naturalOrder());
    if (random.nextInt(30) == 0) {
      // A directory with shards, in a changeset that may be too large for the editor.
      IntStream.range(0, random.nextInt(1, 400))
          .mapToObj(_ -> FileEdit.writeText("wide/f" + random.nextInt(4000), "x"))
          .forEach(edit -> edits.put(edit.path(), edit));
    }
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      FileEdit edit = generateWrite(random);
      RepositoryPath path = edit.path();
      if (edits.keySet().stream().noneMatch(other -> overlaps(other, path))) {
        List<RepositoryPath> replaced =
            files.stream().filter(file -> overlaps(file, path)).toList();
        replaced.forEach(file -> edits.put(file, new FileEdit.Delete(file)));
        if (replaced.isEmpty() || random.nextInt(4) > 0) {
          edits.put(path, edit);
        }
      }
    }
    edits.forEach((path, edit) -> {
      files.remove(path);
      if (edit instanceof FileEdit.Write) {
        files.add(path);
      }
    });
    return edits.values().toArray(FileEdit[]::new);
  }

  private static boolean overlaps(RepositoryPath left, RepositoryPath right) {
    return left.isWithin(right) || right.isWithin(left);
  }

  private static FileEdit generateWrite(Random random) {
    RepositoryPath path = RepositoryPath.ROOT;
    for (int depth = random.nextInt(10) == 0 ? 1 : random.nextInt(2, 5); depth > 0; depth--) {
      path = path.resolve(NAMES.get(random.nextInt(NAMES.size())));
    }
    String content = "content " + random.nextLong();
    return switch (random.nextInt(10)) {
      case 0 -> Lands.writeFile(path.toString(), content, FileMode.EXECUTABLE, null);
      case 1 -> Lands.writeFile(path.toString(), content, FileMode.SYMLINK, null);
      case 2 ->
          FileEdit.of(
              path,
              new TreeValue.Submodule(new GitCommitId("%040x".formatted(random.nextLong() | 1))),
              null);
      case 3 -> Lands.writeFile("wide/f" + random.nextInt(4000), content, FileMode.FILE, null);
      default -> Lands.writeFile(path.toString(), content, FileMode.FILE, null);
    };
  }
}
