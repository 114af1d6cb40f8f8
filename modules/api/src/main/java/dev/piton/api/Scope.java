package dev.piton.api;

import dev.piton.model.RepositoryPath;
import java.util.List;

/**
 * What a token permits. Every valid token can read.
 *
 * @param landPaths the paths at or under which the holder may write; none for a read-only token
 * @param isAdmin permits every write, import, backup and membership change
 */
public record Scope(List<RepositoryPath> landPaths, boolean isAdmin) {
  public static final Scope READ = new Scope(List.of(), false);
  public static final Scope ADMIN = new Scope(List.of(RepositoryPath.ROOT), true);

  public Scope {
    landPaths = List.copyOf(landPaths);
  }

  public boolean canWrite() {
    return isAdmin || !landPaths.isEmpty();
  }

  public boolean canLand(RepositoryPath path) {
    return isAdmin || landPaths.stream().anyMatch(path::isWithin);
  }
}
