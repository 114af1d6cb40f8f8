package dev.piton.store.policy;

import dev.piton.api.Redactions;
import dev.piton.api.Tip;
import dev.piton.model.BlobId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.store.storage.ObjectTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;

/**
 * Checks in the background that a tip of main has none of some redactions. No index maps a blob to
 * its paths, so it reads every tree, which can outlast a request. Thread-safe.
 */
final class TipScan {
  /** Lands keep the other processors. */
  private static final int THREAD_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  /**
   * @param mergedBlobs blobs that the tip may have, and that are only looked for
   */
  record Target(Redactions redactions, Set<BlobId> mergedBlobs) {}

  private record Subtree(RepositoryPath path, TreeId id) {}

  private final ObjectTable objects;
  private final Target target;
  private final Redactions redactions;
  private final Set<BlobId> foundBlobs = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Long> result = new CompletableFuture<>();

  TipScan(ObjectTable objects, Target target, Tip tip) {
    this.objects = objects;
    this.target = target;
    this.redactions = target.redactions();
    ForkJoinPool pool = new ForkJoinPool(THREAD_COUNT);
    pool.execute(() -> {
      try {
        scanRoot(tip.root());
        result.complete(tip.sequence());
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      } finally {
        pool.shutdown();
      }
    });
  }

  Target getTarget() {
    return target;
  }

  /**
   * Returns those of the target's {@code mergedBlobs} that the tip has, once the scan has ended.
   */
  Set<BlobId> getFoundBlobs() {
    return foundBlobs;
  }

  /** Completes with the tip's sequence, or fails with REDACTED. */
  CompletableFuture<Long> getResult() {
    return result;
  }

  /** Level by level, since a path may have 2,000 components. A tree that repeats is read once. */
  private void scanRoot(TreeId root) {
    Set<TreeId> seenIds = ConcurrentHashMap.newKeySet();
    List<Subtree> level = List.of(new Subtree(RepositoryPath.ROOT, root));
    while (!level.isEmpty()) {
      level =
          level.parallelStream()
              .filter(tree -> seenIds.add(tree.id()))
              .flatMap(tree -> checkTree(tree).stream())
              .toList();
    }
  }

  /** Returns the directories and shards of {@code tree}. */
  private List<Subtree> checkTree(Subtree tree) {
    List<Subtree> children = new ArrayList<>();
    for (Tree.Member member : objects.readTreeOnce(tree.id()).members()) {
      if (member.value() instanceof TreeValue.Directory directory) {
        children.add(new Subtree(resolvePath(tree, member), directory.id()));
      } else if (member.value() instanceof TreeValue.File file) {
        if (target.mergedBlobs().contains(file.blob().id())) {
          foundBlobs.add(file.blob().id());
        }
        if (file.blob().manifest() != null || redactions.isRedacted(file.blob().id())) {
          redactions.checkChunks(resolvePath(tree, member), file, objects::readObject);
        }
      }
    }
    return children;
  }

  private static RepositoryPath resolvePath(Subtree tree, Tree.Member member) {
    return member instanceof Tree.Entry entry ? tree.path().resolve(entry.name()) : tree.path();
  }
}
