package dev.piton.client.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.api.AbandonedDraftException;
import dev.piton.api.MainUnavailableException;
import dev.piton.api.Revision;
import dev.piton.api.SettledLandException;
import dev.piton.api.query.ConflictException;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The JSON body of every error, and its mapping to and from exceptions. */
public record ErrorBody(Detail error) {

  /**
   * @param reason the name of an {@link ErrorReason}
   * @param landed on an error of a land: "no" or "unknown"
   * @param onto an id, or branch:NAME:ID
   * @param draft the draft that conflicts in a rebase, or the abandoned one that a key names
   * @param settled true if no other attempt of the land can succeed either
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Detail(
      String code,
      String message,
      @Nullable String reason,
      @Nullable String landed,
      @Nullable List<RepositoryPath> paths,
      @Nullable List<ConflictException.Conflict> conflicts,
      @Nullable String onto,
      @Nullable ChangesetId draft,
      @Nullable ChangesetId lastKnown,
      @Nullable Boolean settled) {}

  public static ErrorBody of(PitonException error, @Nullable String landed) {
    ConflictException conflict = error instanceof ConflictException exception ? exception : null;
    return new ErrorBody(
        new Detail(
            error.getCode().getWireName(),
            String.valueOf(error.getMessage()),
            error.getReason() == null ? null : error.getReason().getWireName(),
            landed,
            conflict == null ? null : conflict.getPaths(),
            conflict == null ? null : conflict.getConflicts(),
            conflict == null ? null : conflict.getOntoRevision().toString(),
            error instanceof AbandonedDraftException abandoned
                ? abandoned.getDraft()
                : conflict == null ? null : conflict.getDraft(),
            error instanceof MainUnavailableException unavailable
                ? unavailable.getLastKnown()
                : null,
            error instanceof SettledLandException ? true : null));
  }

  public static int getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_REQUEST -> 400;
      case UNAUTHENTICATED -> 401;
      case FORBIDDEN -> 403;
      case NOT_FOUND -> 404;
      case CONFLICT -> 409;
      case REDACTED -> 410;
      case TOO_LARGE -> 413;
      case OVERLOADED -> 429;
      case UNAVAILABLE -> 503;
    };
  }

  public byte[] toBytes() {
    return Json.MAPPER.writeValueAsBytes(this);
  }

  /**
   * Returns the rejection in {@code body}, or null if the body is not one or leaves a land's
   * outcome unknown.
   */
  public static @Nullable PitonException parseRejection(byte[] body) {
    return parseRejection(body, false);
  }

  /** An error of a land is a rejection only if it says so. A gateway's does not. */
  public static @Nullable PitonException parseRejection(byte[] body, boolean isLand) {
    Detail detail;
    try {
      detail =
          Optional.ofNullable(Json.MAPPER.readValue(body, ErrorBody.class))
              .map(ErrorBody::error)
              .orElse(null);
    } catch (JacksonException _) {
      return null;
    }
    if (detail == null
        || Objects.equals(detail.landed(), "unknown")
        || (isLand && !Objects.equals(detail.landed(), "no"))) {
      return null;
    }
    if (detail.lastKnown() != null) {
      return new MainUnavailableException(detail.message(), detail.lastKnown(), null);
    }
    if (detail.onto() != null
        && detail.conflicts() != null
        && detail.conflicts().stream().allMatch(Objects::nonNull)) {
      return parseConflict(detail, detail.onto(), detail.conflicts());
    }

    if (detail.draft() != null && detail.code().equals(ErrorCode.INVALID_REQUEST.getWireName())) {
      return new AbandonedDraftException(detail.draft());
    }
    return Stream.of(ErrorCode.values())
        .filter(code -> code.getWireName().equals(detail.code()))
        .findFirst()
        .map(code ->
            Objects.equals(detail.settled(), true)
                ? new SettledLandException(code, detail.message())
                : new PitonException(
                    code, ErrorReason.tryParse(detail.reason()), detail.message(), null))
        .orElse(null);
  }

  private static @Nullable ConflictException parseConflict(
      Detail detail, String onto, List<ConflictException.Conflict> conflicts) {
    try {
      ChangesetId id = ChangesetId.parse(onto.substring(onto.lastIndexOf(':') + 1));
      return new ConflictException(detail.message(), id, detail.draft(), conflicts)
          .withBranch(Revision.parse(onto).findBranch());
    } catch (PitonException _) {
      return null;
    }
  }
}
