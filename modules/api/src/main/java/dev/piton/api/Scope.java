package dev.piton.api;

import dev.piton.model.RepositoryPath;
import java.util.List;

/**
 * What a token permits. Every valid token can read.
 *
 * @param landPaths the paths at or under which the holder may land, and create drafts
 * @param draftPaths further paths at or under which the holder may create drafts
 * @param isAdmin permits every write, import, backup and membership change
 */
public record Scope(
    List<RepositoryPath> landPaths, List<RepositoryPath> draftPaths, boolean isAdmin) {
  public static final Scope READ = new Scope(List.of(), false);
  public static final Scope ADMIN = new Scope(List.of(RepositoryPath.ROOT), true);

  public Scope {
    landPaths = List.copyOf(landPaths);
    draftPaths = List.copyOf(draftPaths);
  }

  public Scope(List<RepositoryPath> landPaths, boolean isAdmin) {
    this(landPaths, List.of(), isAdmin);
  }

  public boolean canWrite() {
    return canLand() || !draftPaths.isEmpty();
  }

  public boolean canDraft(RepositoryPath path) {
    return canLand(path) || draftPaths.stream().anyMatch(path::isWithin);
  }

  /** Returns whether the holder may land at any path. */
  public boolean canLand() {
    return isAdmin || !landPaths.isEmpty();
  }

  public boolean canLand(RepositoryPath path) {
    return isAdmin || landPaths.stream().anyMatch(path::isWithin);
  }
}
