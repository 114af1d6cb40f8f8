package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Utf8;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to append to main. Repeating it with the same key and subject returns the original
 * response.
 */
public sealed interface LandRequest {
  String idempotencyKey();

  /** Lands one change under the conflict rule. */
  record OfChange(String idempotencyKey, Change change) implements LandRequest {
    public OfChange {
      checkKey(idempotencyKey);
    }
  }

  /**
   * Lands a draft and the drafts below it, whole or not at all, as one changeset each.
   *
   * @param requireUnchanged checked since the stack's base, like the drafts' own
   * @param requireOpen unless these drafts are open, the result is a conflict with no paths.
   * @param squashMessage if not null, the stack lands as one changeset with this message
   */
  record OfDraft(
      String idempotencyKey,
      ChangesetId draft,
      List<RepositoryPath> requireUnchanged,
      List<ChangesetId> requireOpen,
      @Nullable String squashMessage)
      implements LandRequest {
    public OfDraft {
      checkKey(idempotencyKey);
      if (squashMessage != null) {
        Limits.checkLimit(
            "message length_bytes",
            Utf8.countBytes("message", squashMessage),
            Limits.MAX_MESSAGE_BYTES);
      }
      Limits.checkLimit(
          "require_unchanged count", requireUnchanged.size(), Limits.MAX_CHANGE_FILE_COUNT);
      requireUnchanged = requireUnchanged.stream().sorted().distinct().toList();
      Limits.checkLimit("require_open count", requireOpen.size(), Limits.MAX_STACK_DRAFT_COUNT);
      requireOpen =
          requireOpen.stream()
              .sorted(Comparator.comparing(ChangesetId::toString))
              .distinct()
              .toList();
    }

    public OfDraft(
        String idempotencyKey,
        ChangesetId draft,
        List<RepositoryPath> requireUnchanged,
        List<ChangesetId> requireOpen) {
      this(idempotencyKey, draft, requireUnchanged, requireOpen, null);
    }

    public OfDraft(
        String idempotencyKey, ChangesetId draft, List<RepositoryPath> requireUnchanged) {
      this(idempotencyKey, draft, requireUnchanged, List.of());
    }

    public OfDraft(String idempotencyKey, ChangesetId draft) {
      this(idempotencyKey, draft, List.of());
    }
  }

  /**
   * Appends imported commits, whole or not at all, if main's tip is still {@code expectedTip};
   * otherwise the result is a conflict with no paths. Needs the admin scope. The conflict rule does
   * not apply, so the importer checks that it overwrites nothing that was landed by other means.
   */
  record OfImport(String idempotencyKey, ChangesetId expectedTip, List<ImportedCommit> commits)
      implements LandRequest {
    /** The encoded size up to which a batch of commits is accepted. One commit always fits. */
    public static final int MAX_BATCH_BYTES = 512 << 10;

    public OfImport {
      checkKey(idempotencyKey);
      commits = List.copyOf(commits);
      if (commits.isEmpty()) {
        throw PitonException.invalidRequest("commits=[] imports nothing");
      }
    }
  }

  /** Lands a change or a draft on a release branch instead, whose history must have its base. */
  record OnBranch(String branch, LandRequest request) implements LandRequest {
    public OnBranch {
      RefName.ofBranch(branch);
      if (request instanceof OnBranch || request instanceof OfImport) {
        throw PitonException.invalidRequest("only a change or a draft can land on a branch");
      }
    }

    @Override
    public String idempotencyKey() {
      return request.idempotencyKey();
    }
  }

  /** Returns this request for {@code branch}, or itself for null. */
  default LandRequest withBranch(@Nullable String branch) {
    return branch == null ? this : new OnBranch(branch, this);
  }

  /** Returns what lands, wherever it does. */
  default LandRequest withoutBranch() {
    return this instanceof OnBranch land ? land.request() : this;
  }

  /** Returns null for a land on main. */
  default @Nullable String findBranch() {
    return this instanceof OnBranch land ? land.branch() : null;
  }

  private static void checkKey(String key) {
    Limits.checkLimit(
        "idempotency_key length_bytes",
        Utf8.countBytes("idempotency_key", key),
        Limits.MAX_IDEMPOTENCY_KEY_BYTES);
    if (key.isEmpty()) {
      throw PitonException.invalidRequest("idempotency_key=\"\" is empty");
    }
  }
}
