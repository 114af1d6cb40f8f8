package dev.piton.git;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a changeset's file list turns its parent's tree into its own, by the rules of {@code
 * git fast-import}. An export writes only that list, so one wrong file would stay in every later
 * commit. Thread-safe.
 */
final class ExportVerifier {
  private static final int THREAD_COUNT = 16;
  private static final int MAX_CACHED_MEMBER_COUNT = 200_000;

  private final Repository repository;
  private final TreeSource trees;

  ExportVerifier(Repository repository) {
    this.repository = repository;
    TreeSource source = Changesets.createTreeSource(repository);
    Cache<TreeId, Tree> cache =
        Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_MEMBER_COUNT)
            .<TreeId, Tree>weigher((_, tree) -> 1 + tree.members().size())
            .build();
    this.trees = id -> cache.get(id, source::readTree);
  }

  /** {@code page} has consecutive changesets, oldest first. Throws for the first that differs. */
  void verifyPage(List<Changesets.Header> page) throws IOException {
    ChangesetId parent = requireNonNull(page.getFirst().changeset().parent());
    TreeId root = Retries.sendRequest(() -> repository.readChangeset(parent)).root();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      try {
        List<Future<?>> results = new ArrayList<>();
        for (Changesets.Header header : page) {
          results.add(executor.submit(new Comparison(root, header)::compareFiles));
          root = header.changeset().root();
        }
        for (Future<?> result : results) {
          Futures.awaitResult(result);
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Merges the file list and the difference of the trees, which are both in path order. */
  private final class Comparison {
    private final TreeId parentRoot;
    private final Changesets.Header header;
    private Iterator<FileChange> files = Collections.emptyIterator();
    private @Nullable FileChange next;
    private @Nullable RepositoryPath lastWritten;

    Comparison(TreeId parentRoot, Changesets.Header header) {
      this.parentRoot = parentRoot;
      this.header = header;
    }

    void compareFiles() {
      files = Changesets.iterateFiles(repository, header.changeset().files());
      advanceFile();
      TreeDiff.visitDifferences(
          trees,
          parentRoot,
          header.changeset().root(),
          PathSelection.ALL,
          null,
          difference -> {
            checkListed(difference);
            return true;
          });
      for (; next != null; advanceFile()) {
        checkUnchanged(next);
      }
    }

    private void advanceFile() {
      next = files.hasNext() ? files.next() : null;
    }

    private void checkListed(TreeDiff.Difference difference) {
      RepositoryPath path = difference.path();
      for (; next != null && next.path().compareTo(path) < 0; advanceFile()) {
        checkUnchanged(next);
      }
      if (next != null && next.path().equals(path)) {
        checkPath(Objects.equals(next.value(), difference.newValue()), path);
        lastWritten = next.isDeletion() ? lastWritten : path;
        advanceFile();
      } else {
        // A write removes the files above and under its path.
        boolean isReplaced =
            (lastWritten != null && path.isBelow(lastWritten))
                || (next != null && !next.isDeletion() && next.path().isBelow(path));
        checkPath(difference.newValue() == null && isReplaced, path);
      }
    }

    /** The deletion of a directory would remove every file under it. */
    private void checkUnchanged(FileChange file) {
      checkPath(
          Objects.equals(file.value(), trees.findValue(parentRoot, file.path())), file.path());
    }

    private void checkPath(boolean isEqual, RepositoryPath path) {
      if (!isEqual) {
        throw new PitonException(
            ErrorCode.CONFLICT,
            "the commit of changeset %s (sequence %d) would differ from its tree at path=%s; run `piton verify`"
                .formatted(
                    header.id(),
                    header.changeset().getLandedSequence(),
                    PitonException.quoteValue(path.toString())));
      }
    }
  }
}
