package dev.piton.api;

import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitTag;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tags and release branches. Each read includes every write that was acknowledged before it began.
 * A land on a branch is a {@link LandRequest.OnBranch}.
 */
public final class RefService {
  /** The most refs in one response. */
  public static final int MAX_PAGE_SIZE = 5000;

  public static final int MAX_ANNOTATION_BYTES = 256 << 10;

  /**
   * Selects the first {@code limit} refs whose Git name has {@code prefix}, after {@code after}.
   *
   * @param version a {@link TipBundle#refVersion}, or null. A node that has reached it responds
   *     alone, so the result is as current as that read of main
   */
  public record Query(String prefix, @Nullable RefName after, int limit, @Nullable Long version) {
    public Query {
      Limits.checkLimit("limit", limit, MAX_PAGE_SIZE);
    }

    public Query(String prefix, @Nullable RefName after, int limit) {
      this(prefix, after, limit, null);
    }

    public boolean acceptsVersion(long reachedVersion) {
      return version != null && reachedVersion >= version;
    }
  }

  /**
   * Creates a ref, unless it exists with the same start and annotation.
   *
   * @param annotation the content of a Git tag object; empty for none
   */
  public record Creation(RefName name, ChangesetId changeset, byte[] annotation) {
    public Creation {
      Limits.checkLimit("annotation size_bytes", annotation.length, MAX_ANNOTATION_BYTES);
      if (annotation.length > 0 && name.kind() != RefName.Kind.TAG) {
        throw PitonException.invalidRequest(name.describe() + " cannot have an annotation");
      }
    }

    public Creation(RefName name, ChangesetId changeset) {
      this(name, changeset, new byte[0]);
    }

    public @Nullable GitTag findTag() {
      return annotation.length == 0 ? null : GitTag.parse(annotation);
    }

    public void writeTo(Encoder encoder) {
      name.writeTo(encoder);
      encoder.writeDigest(changeset.digest()).writeBytes(annotation);
    }

    public static Creation readFrom(Decoder decoder) {
      return new Creation(
          RefName.readFrom(decoder), decoder.readChangesetId(), decoder.readBytes());
    }
  }

  /**
   * Stores imported commits as descendants of the landed {@code base}. Equal requests of a subject
   * give equal changesets.
   *
   * @param branch if not null, moves from {@code base} to the last of them by compare-and-swap
   */
  public record Import(ChangesetId base, List<ImportedCommit> commits, @Nullable String branch) {}

  private static final Codec<Ref> REF = new Codec<>(Ref::writeTo, Ref::readFrom).toMessageCodec();

  public static final ServiceMethod<RefName, Optional<Ref>> FIND =
      new ServiceMethod<>(
          "refs.find",
          ServiceCall.Kind.LOOKUP,
          new Codec<>(RefName::writeTo, RefName::readFrom),
          REF.toOptionalCodec());

  /** Returns refs in the order of their names. */
  public static final ServiceMethod<Query, List<Ref>> LIST =
      new ServiceMethod<>(
          "refs.list",
          ServiceCall.Kind.LOOKUP,
          new Codec<>(
              (query, encoder) ->
                  encoder
                      .writeString(query.prefix())
                      .writeOptional(query.after(), RefName::writeTo)
                      .writeVarint(query.limit())
                      .writeOptional(
                          query.version(), (version, output) -> output.writeVarint(version)),
              decoder ->
                  new Query(
                      decoder.readString(),
                      decoder.readOptional(RefName::readFrom),
                      decoder.readInt(),
                      decoder.readOptional(Decoder::readVarint))),
          REF.toListCodec());

  /** Returns a page of the refs above a version, by ascending version. A short page is the last. */
  public static final ServiceMethod<Long, List<Ref>> LIST_CHANGES =
      new ServiceMethod<>(
          "refs.list-changes", ServiceCall.Kind.LOOKUP, Codec.VARINT, REF.toListCodec());

  /** Needs a token that may land everywhere. CONFLICT if the name is taken. */
  public static final ServiceMethod<Creation, Ref> CREATE =
      new ServiceMethod<>(
          "refs.create",
          ServiceCall.Kind.WRITE,
          new Codec<>(Creation::writeTo, Creation::readFrom),
          REF);

  /** Needs the admin scope, and returns the changeset of each commit. */
  public static final ServiceMethod<Import, List<ChangesetId>> IMPORT =
      new ServiceMethod<>(
          "refs.import",
          ServiceCall.Kind.WRITE,
          new Codec<>(
              (request, encoder) ->
                  encoder
                      .writeDigest(request.base().digest())
                      .writeList(request.commits(), ImportedCommit::writeTo)
                      .writeOptional(request.branch(), (name, output) -> output.writeString(name)),
              decoder ->
                  new Import(
                      decoder.readChangesetId(),
                      decoder.readList(
                          "commits count", Limits.MAX_STACK_DRAFT_COUNT, ImportedCommit::readFrom),
                      decoder.readOptional(Decoder::readString))),
          Codec.CHANGESET_ID.toListCodec());

  private RefService() {}

  /** Throws NOT_FOUND for an unknown name. */
  public static Ref readRef(Repository repository, RefName name) {
    return FIND.call(repository, name).orElseThrow(() -> createAbsenceError(name));
  }

  public static PitonException createAbsenceError(RefName name) {
    return PitonException.notFound(name.describe() + " does not exist");
  }

  /** Returns every ref whose Git name starts with {@code prefix}. */
  public static List<Ref> listRefs(Repository repository, String prefix) {
    return listRefs(repository, prefix, null);
  }

  /** {@code version} is as in {@link Query}. */
  public static List<Ref> listRefs(Repository repository, String prefix, @Nullable Long version) {
    List<Ref> refs =
        new ArrayList<>(LIST.call(repository, new Query(prefix, null, MAX_PAGE_SIZE, version)));
    for (int count = MAX_PAGE_SIZE; refs.size() == count; count += MAX_PAGE_SIZE) {
      refs.addAll(
          LIST.call(repository, new Query(prefix, refs.getLast().name(), MAX_PAGE_SIZE, version)));
    }
    return refs;
  }

  /** Throws INVALID_REQUEST unless the landed {@code base} is on {@code branch}. */
  public static void checkOnBranch(
      ChangesetId base, Ref branch, Function<ChangesetId, Changeset> reader) {
    if (!BranchLink.isAncestor(base, branch.changeset(), reader)) {
      throw PitonException.invalidRequest(
          "base=%s is not on %s; piton cherry-pick copies a change between main and a branch"
              .formatted(base, branch.name().describe()));
    }
  }

  /**
   * Precedes a rewrite of {@code draft} that names no branch. An imported changeset records none,
   * so only the bases tell whether the rewrite would cross between main and a branch.
   */
  public static void checkSameSide(ChangesetId draft, Changeset oldBase, Changeset newBase) {
    if (oldBase.isOnMain() != newBase.isOnMain()) {
      throw PitonException.invalidRequest(
          (oldBase.isOnMain()
                  ? "draft=%s is for main, and onto is off main; to move it, name onto=branch:NAME"
                  : "draft=%s builds on a release branch; name that as onto=branch:NAME, or copy the draft to main with piton cherry-pick")
              .formatted(draft));
    }
  }
}
