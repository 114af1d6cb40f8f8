package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.TreeValue;
import java.util.Collection;
import java.util.List;

/**
 * The trees of a walk, read in one round trip whatever the depth and held in memory. Any other tree
 * is read from the repository on demand. Not thread-safe.
 */
public final class PrefetchedTrees implements TreeSource {
  private final BundledObjects objects;

  private PrefetchedTrees(BundledObjects objects) {
    this.objects = objects;
  }

  /** The caller bounds the size of {@code wants}; a directory's totals tell it in advance. */
  public static PrefetchedTrees fetchTrees(Repository repository, List<Want> wants) {
    BundledObjects objects = new BundledObjects(repository, List.of());
    repository.fetch(wants, objects::addObject);
    return new PrefetchedTrees(objects);
  }

  /** Reads the changeset and the trees that resolve {@code paths} in it. */
  public static PrefetchedTrees fetchPaths(
      Repository repository, ChangesetId changeset, Collection<RepositoryPath> paths) {
    return fetchTrees(
        repository, List.of(new Want.Walk(changeset, PathSelection.of(paths), Want.Depth.PATH)));
  }

  public StoredObject readObject(ObjectId id) {
    return objects.readObject(id);
  }

  public Changeset readChangeset(ChangesetId id) {
    return objects.readChangeset(id);
  }

  @Override
  public Tree readTree(TreeId id) {
    return objects.readTree(id);
  }

  /** Returns the value at {@code path}; throws NOT_FOUND if it is absent. */
  public TreeValue requireValue(ChangesetId changeset, RepositoryPath path) {
    TreeValue value = findValue(readChangeset(changeset).root(), path);
    if (value == null) {
      throw createAbsentPathError(changeset, path);
    }
    return value;
  }

  public static PitonException createAbsentPathError(ChangesetId changeset, RepositoryPath path) {
    return PitonException.notFound(
        "path="
            + PitonException.quoteValue(path.toString())
            + " does not exist in changeset "
            + changeset);
  }
}
