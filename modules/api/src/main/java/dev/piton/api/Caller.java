package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The principal of a write. A cache forwards {@code token} upstream, and each node derives the
 * subject and the scope from the token again.
 *
 * @param draftKey identifies one call that creates a draft, so that its retries create no other
 * @param info null unless this node has verified a token
 */
public record Caller(
    String subject,
    Scope scope,
    String token,
    @Nullable String draftKey,
    @Nullable TokenInfo info) {
  /** Bound on the thread of each request of a node, reads included. */
  public static final ScopedValue<Caller> CURRENT = ScopedValue.newInstance();

  private static final int MAX_SUBJECT_LENGTH = 256;

  private static final Pattern DRAFT_KEY = Pattern.compile("[!-~]{1,256}");

  /** Has no token, so a client reads with its own, and a node with its certificate. */
  public static final Caller SELF = new Caller("", Scope.READ, "");

  /** The sender of a request that needs no credential. */
  public static final Caller ANONYMOUS = new Caller("(anonymous)", Scope.READ, "");

  public Caller {
    if (draftKey != null && !DRAFT_KEY.matcher(draftKey).matches()) {
      throw PitonException.invalidRequest(
          "Piton-Draft-Key="
              + PitonException.quoteValue(draftKey)
              + " is not 1 to 256 printable ASCII characters without spaces");
    }
  }

  public Caller(String subject, Scope scope, String token) {
    this(subject, scope, token, null);
  }

  public Caller(String subject, Scope scope, String token, @Nullable String draftKey) {
    this(subject, scope, token, draftKey, null);
  }

  /** Throws unless a token can have {@code subject}. */
  public static void checkSubject(String subject) {
    Limits.checkLimit("subject length", subject.length(), MAX_SUBJECT_LENGTH);
    if (subject.isBlank() || subject.chars().anyMatch(Character::isISOControl)) {
      throw PitonException.invalidRequest(
          "subject=" + PitonException.quoteValue(subject) + " is blank or has a control character");
    }
  }

  /** Returns whether a host may join with the token. */
  public boolean isHost() {
    return info != null && info.isHost();
  }

  /**
   * Returns the caller for a client, which holds a token and leaves its verification to the server.
   */
  public static Caller ofToken(String token) {
    return new Caller("", Scope.READ, token);
  }

  public Caller withDraftKey(String key) {
    return new Caller(subject, scope, token, key, info);
  }

  /** Code that may retry the creation of a draft calls this first. */
  public Caller ensureDraftKey() {
    return draftKey != null ? this : withDraftKey(UUID.randomUUID().toString());
  }

  /** Returns a caller whose key is a function of this one's key and {@code draft}. */
  public Caller deriveDraftKey(ChangesetId draft) {
    String key = Objects.requireNonNull(draftKey);
    String prefix = StoredDraftKeys.BASE_INDEPENDENT_PREFIX;
    return withDraftKey(
        (key.startsWith(prefix) ? prefix : "")
            + Digest.compute(
                new Encoder().writeString(key).writeDigest(draft.digest()).toByteArray()));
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

  /** Throws FORBIDDEN unless the scope permits a land at every path. */
  public void checkCanCreateRef() {
    checkPermission(
        scope.canLand(RepositoryPath.ROOT),
        "create a tag or a branch, which needs the right to land everywhere");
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
