package dev.piton.workspace.update;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.merge.PathValues;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/**
 * Finds one tracked file below each of some directories. While that file is on disk, the user has
 * not removed the directory. Its existence does not show that, since ignored files stay behind.
 */
final class SampleFiles {
  private static final int BATCH_TREE_COUNT = 1024;

  /** A directory, and its tree or one of its shards. */
  private record Descent(RepositoryPath directory, TreeId tree) {}

  private SampleFiles() {}

  /** Skips the directories that {@code base} lacks. Takes one round trip for each level. */
  static SortedSet<RepositoryPath> findFiles(
      Repository repository, PathValues base, Collection<RepositoryPath> directories) {
    base.loadPaths(directories);
    List<Descent> descents = new ArrayList<>();
    for (RepositoryPath path : directories) {
      TreeValue.Directory directory = base.getDirectory(path);
      if (directory != null) {
        descents.add(new Descent(path, directory.id()));
      }
    }
    SortedSet<RepositoryPath> files = new TreeSet<>();
    while (!descents.isEmpty()) {
      descents =
          descents.stream()
              .gather(Gatherers.windowFixed(BATCH_TREE_COUNT))
              .flatMap(batch -> descendOneLevel(repository, batch, files).stream())
              .toList();
    }
    return files;
  }

  /** Adds the files that it reaches to {@code files}, and returns the other descents. */
  private static List<Descent> descendOneLevel(
      Repository repository, List<Descent> descents, SortedSet<RepositoryPath> files) {
    Map<ObjectId, Tree> trees = new HashMap<>();
    repository
        .readObjects(descents.stream().map(Descent::tree).distinct().toList())
        .forEach(object -> trees.put(object.id(), Tree.decode(object)));
    List<Descent> remaining = new ArrayList<>();
    for (Descent descent : descents) {
      List<Tree.Member> members = requireNonNull(trees.get(descent.tree)).members();
      Tree.Member member =
          members.stream()
              .filter(candidate -> !(candidate.value() instanceof TreeValue.Directory))
              .findFirst()
              .orElse(members.getFirst());
      RepositoryPath path =
          member instanceof Tree.Entry entry
              ? descent.directory.resolve(entry.name())
              : descent.directory;
      if (member.value() instanceof TreeValue.Directory directory) {
        remaining.add(new Descent(path, directory.id()));
      } else {
        files.add(path);
      }
    }
    return remaining;
  }
}
