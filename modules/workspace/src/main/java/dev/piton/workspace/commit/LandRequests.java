package dev.piton.workspace.commit;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the requests of lands, whose keys make a repetition harmless. */
public final class LandRequests {
  private LandRequests() {}

  /**
   * Returns the request for {@code draft}. Its key makes any repetition by one subject harmless.
   */
  public static LandRequest createDraftRequest(ChangesetId draft) {
    return createDraftRequest(draft, List.of(), List.of(), null);
  }

  /** A key names one request, so it covers every other argument. */
  public static LandRequest createDraftRequest(
      ChangesetId draft,
      List<RepositoryPath> requireUnchanged,
      List<ChangesetId> requireOpen,
      @Nullable String squashMessage) {
    Encoder conditions =
        new Encoder()
            .writeList(
                requireUnchanged.stream().sorted().distinct().toList(),
                (path, output) -> output.writePath(path));
    requireOpen.stream()
        .map(ChangesetId::toString)
        .sorted()
        .distinct()
        .forEach(conditions::writeString);
    if (squashMessage != null) {
      conditions.writeByte(0).writeString(squashMessage);
    }
    boolean hasConditions =
        !requireUnchanged.isEmpty() || !requireOpen.isEmpty() || squashMessage != null;
    return new LandRequest.OfDraft(
        "draft-" + draft + (hasConditions ? "-" + Digest.compute(conditions.toByteArray()) : ""),
        draft,
        requireUnchanged,
        requireOpen,
        squashMessage);
  }

  /**
   * Returns {@code request} for {@code branch}. Its key then differs from that of a land on main.
   */
  public static LandRequest selectBranch(LandRequest request, @Nullable String branch) {
    return branch == null
        ? request
        : replaceKey(request, request.idempotencyKey() + " " + branch).withBranch(branch);
  }

  /** Returns {@code request} with the user's {@code key}, if there is one. */
  public static LandRequest replaceKey(LandRequest request, @Nullable String key) {
    return switch (request) {
      case LandRequest.OfChange land when key != null ->
          new LandRequest.OfChange(key, land.change());
      case LandRequest.OfDraft land when key != null ->
          new LandRequest.OfDraft(
              key, land.draft(), land.requireUnchanged(), land.requireOpen(), land.squashMessage());
      case LandRequest.OnBranch land -> replaceKey(land.request(), key).withBranch(land.branch());
      default -> request;
    };
  }

  static Set<RepositoryPath> collectPaths(LandRequest landRequest) {
    return landRequest.withoutBranch() instanceof LandRequest.OfChange(String _, Change change)
        ? change.files().stream().map(FileEdit::path).collect(Collectors.toSet())
        : Set.of();
  }
}
