package dev.piton.remote;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.RequestContext;
import dev.piton.model.git.GitId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Detects a client of a hint that fetches the other trees of its commit one at a time. It counts
 * distinct trees, so that many jobs of one subject with the same few requests are not taken for
 * one. Thread-safe.
 */
final class TreeRequests {
  private static final int MAX_SINGLE_TREE_COUNT = 8;

  private record Key(String subject, GitId root) {}

  private final Cache<Key, Set<GitId>> requestedTrees =
      Caffeine.newBuilder()
          .maximumSize(1000)
          .expireAfterWrite(Duration.ofSeconds(10))
          .executor(Runnable::run)
          .build();

  /** Returns whether the response should have every tree under {@code root}. */
  boolean recordRequest(GitId root, GitId tree) {
    Set<GitId> trees =
        requestedTrees.get(
            new Key(RequestContext.getCurrent().getSubject(), root), _ -> new HashSet<>());
    synchronized (trees) {
      if (trees.size() < MAX_SINGLE_TREE_COUNT) {
        trees.add(tree);
      }
      return !trees.contains(tree);
    }
  }
}
