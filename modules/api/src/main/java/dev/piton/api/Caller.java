package dev.piton.api;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;

/**
 * The principal of a write. A cache forwards {@code token} upstream, and each node derives the
 * subject and the scope from the token again.
 */
public record Caller(String subject, Scope scope, String token) {
  /**
   * Returns the caller for a client, which holds a token and leaves its verification to the server.
   */
  public static Caller ofToken(String token) {
    return new Caller("", Scope.READ, token);
  }

  /** Throws FORBIDDEN for a read-only token. */
  public void checkCanWrite() {
    checkPermission(scope.canWrite(), "write");
  }

  /** Throws FORBIDDEN unless the scope permits a draft that lists {@code path}. */
  public void checkCanDraft(RepositoryPath path) {
    if (!scope.canDraft(path)) {
      checkPermission(false, "write path=" + PitonException.quoteValue(path.toString()));
    }
  }

  /** Throws FORBIDDEN unless this is {@code owner} or an admin. */
  public void checkCanActFor(String owner) {
    checkPermission(
        scope.isAdmin() || subject.equals(owner),
        "change a draft of subject=" + PitonException.quoteValue(owner));
  }

  /** Throws FORBIDDEN for a token that may land nowhere. */
  public void checkCanLand() {
    checkPermission(scope.canLand(), "land");
  }

  /** Throws FORBIDDEN unless the scope permits a land that lists {@code path}. */
  public void checkCanLand(RepositoryPath path) {
    if (!scope.canLand(path)) {
      checkPermission(false, "land path=" + PitonException.quoteValue(path.toString()));
    }
  }

  /** Throws FORBIDDEN without the admin scope. */
  public void checkIsAdmin() {
    checkPermission(scope.isAdmin(), "administer the repository");
  }

  private void checkPermission(boolean isPermitted, String action) {
    if (!isPermitted) {
      throw new PitonException(
          ErrorCode.FORBIDDEN,
          "the token of subject=" + PitonException.quoteValue(subject) + " may not " + action);
    }
  }

  /** Omits the token, which must not reach a log. */
  @Override
  public String toString() {
    return "Caller[subject=" + subject + "]";
  }
}
