package dev.piton.api.query;

import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A rebase or a revert needs a decision on some paths. It created no usable draft. */
public final class ConflictException extends PitonException {
  private static final long serialVersionUID = 1;

  /**
   * One conflicting path. Each id is a blob id or a submodule's Git commit, and is null where that
   * side has no file. "Ours" is the changeset onto which the change is applied, and "theirs" is the
   * result of the change.
   *
   * @param reason one of content, binary, add_add, modify_delete, mode, rename_rename,
   *     rename_delete, file_directory and directory_rename
   * @param merged the version from which to resolve the conflict: for text, the merge with conflict
   *     markers
   * @param mode the mode of {@code merged}, which a resolution without a mode takes
   */
  public record Conflict(
      RepositoryPath path,
      String reason,
      @Nullable String base,
      @Nullable String ours,
      @Nullable String theirs,
      @Nullable String merged,
      @Nullable FileMode mode) {}

  private final transient ChangesetId onto;
  private final transient @Nullable String branch;
  private final transient @Nullable ChangesetId draft;
  private final transient List<Conflict> conflicts;

  public ConflictException(
      String message, ChangesetId onto, @Nullable ChangesetId draft, List<Conflict> conflicts) {
    this(message, onto, null, draft, conflicts);
  }

  private ConflictException(
      String message,
      ChangesetId onto,
      @Nullable String branch,
      @Nullable ChangesetId draft,
      List<Conflict> conflicts) {
    super(ErrorCode.CONFLICT, message);
    this.branch = branch;
    this.onto = onto;
    this.draft = draft;
    this.conflicts = List.copyOf(conflicts);
  }

  /** Returns the changeset onto which the change was applied. */
  public ChangesetId getOnto() {
    return onto;
  }

  /**
   * Returns the {@code onto} of the request with resolutions. Unlike {@link #getOnto}, it keeps the
   * branch that the first request named.
   */
  public Revision getOntoRevision() {
    return Revision.ofTip(branch).pinTo(onto);
  }

  /** Returns this conflict for a request that named {@code newBranch}, or main for null. */
  public ConflictException withBranch(@Nullable String newBranch) {
    return new ConflictException(String.valueOf(getMessage()), onto, newBranch, draft, conflicts);
  }

  /** Runs a rewrite onto {@code onto}, and adds its branch to a conflict. */
  public static ChangesetId runRewrite(Revision onto, Supplier<ChangesetId> rewrite) {
    try {
      return rewrite.get();
    } catch (ConflictException e) {
      throw e.withBranch(onto.findBranch());
    }
  }

  /** Returns the draft of the stack that conflicts, or null for a revert. */
  public @Nullable ChangesetId getDraft() {
    return draft;
  }

  /** Returns one conflict per path, in path order. */
  public List<Conflict> getConflicts() {
    return conflicts;
  }

  public List<RepositoryPath> getPaths() {
    return conflicts.stream().map(Conflict::path).toList();
  }
}
