package dev.piton.server.archive;

import static java.util.Objects.requireNonNull;

import dev.piton.api.GitCommitter;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.SymlinkTargets;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams paths of a changeset as a tar archive, from one fetch and in bounded memory. */
public final class ArchiveWriter implements Walker.Visitor {
  private final Repository repository;
  private final OutputStream output;
  private final Consumer<Changeset> headerListener;

  /** Written only before a file, so that a walk that finds nothing writes nothing. */
  private final List<RepositoryPath> pendingDirectories = new ArrayList<>();

  private @Nullable TarWriter tar;
  private @Nullable RepositoryPath pendingSymlink;
  private boolean hasEntries;

  private ArchiveWriter(
      Repository repository, OutputStream output, Consumer<Changeset> headerListener) {
    this.repository = repository;
    this.output = output;
    this.headerListener = headerListener;
  }

  /**
   * Throws NOT_FOUND for an absent path before it writes anything.
   *
   * @param paths empty for the whole repository
   * @param headerListener called before the first byte
   */
  public static void writeArchive(
      Repository repository,
      ChangesetId changeset,
      List<RepositoryPath> paths,
      Consumer<Changeset> headerListener,
      OutputStream output)
      throws IOException {
    PathSelection selection = paths.isEmpty() ? PathSelection.ALL : PathSelection.of(paths);
    ArchiveWriter writer = new ArchiveWriter(repository, output, headerListener);
    Want.Walk contentWalk = new Want.Walk(changeset, selection, Want.Depth.CONTENT);
    try {
      if (paths.size() > 1) {
        writer.walkAfterCheckingPaths(changeset, paths, contentWalk);
      } else {
        Walker.visitWalk(repository, contentWalk, writer);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (!writer.hasEntries && !selection.isSelected()) {
      throw PrefetchedTrees.createAbsentPathError(changeset, paths.getFirst());
    }
    writer.getTar().finishArchive();
  }

  /** The fetch begins with the trees along the paths, which show that none is absent. */
  private void walkAfterCheckingPaths(
      ChangesetId changeset, List<RepositoryPath> paths, Want.Walk contentWalk) {
    Set<RepositoryPath> absentPaths = new LinkedHashSet<>(paths);
    absentPaths.remove(RepositoryPath.ROOT);
    Want pathWalk = new Want.Walk(changeset, contentWalk.paths(), Want.Depth.PATH);
    Walker.Visitor pathVisitor =
        new Walker.Visitor() {
          @Override
          public void visitEntry(RepositoryPath path, TreeValue value) {
            absentPaths.remove(path);
          }
        };
    Walker pathWalker = new Walker(List.of(pathWalk), pathVisitor, Tree::decode);
    Walker contentWalker = new Walker(List.of(contentWalk), this, Tree::decode);
    repository.fetch(
        List.of(pathWalk, contentWalk),
        object -> {
          if (pathWalker.getNextId() == null) {
            contentWalker.accept(object);
            return;
          }
          pathWalker.accept(object);
          if (pathWalker.getNextId() == null && !absentPaths.isEmpty()) {
            throw PrefetchedTrees.createAbsentPathError(changeset, absentPaths.iterator().next());
          }
        });
    Decoder.check(contentWalker.getNextId() == null, "the response to a fetch ended early");
  }

  @Override
  public void visitMetadata(StoredObject object) {
    if (object.id() instanceof ChangesetId) {
      Changeset changeset = Changeset.decode(object);
      headerListener.accept(changeset);
      tar = new TarWriter(output, GitCommitter.getCommitTime(changeset.description()));
    }
  }

  @Override
  public void visitEntry(RepositoryPath path, TreeValue value) {
    if (value instanceof TreeValue.Directory) {
      pendingDirectories.add(path);
      return;
    }
    hasEntries = true;
    try {
      for (RepositoryPath directory : pendingDirectories) {
        getTar().writeDirectory(directory);
      }
      pendingDirectories.clear();
      if (value.mode() == FileMode.SUBMODULE) {
        getTar().writeDirectory(path);
      } else if (value.mode() == FileMode.SYMLINK
          && SymlinkTargets.isValidSize(value.sizeBytes())) {
        pendingSymlink = path;
      } else {
        getTar().beginFile(path, value.mode() == FileMode.EXECUTABLE, value.sizeBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void visitContent(StoredObject content) {
    try {
      if (pendingSymlink != null) {
        byte[] target = repository.decodeContent(content);
        if (SymlinkTargets.isValidTarget(target)) {
          getTar().writeSymlink(pendingSymlink, target);
        } else {
          getTar().beginFile(pendingSymlink, false, target.length);
          getTar().writeContent(target);
        }
        pendingSymlink = null;
      } else {
        getTar().writeContent(repository.decodeContent(content));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private TarWriter getTar() {
    return requireNonNull(tar, "a walk begins with its changeset");
  }
}
