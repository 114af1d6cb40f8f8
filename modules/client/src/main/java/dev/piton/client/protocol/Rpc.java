package dev.piton.client.protocol;

import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftBundle;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.time.Duration;
import java.util.List;

/**
 * One {@link Repository} primitive as {@code POST path} with a binary request and a binary
 * response. Errors are {@link ErrorBody}. The client and the server share these definitions.
 */
public record Rpc<Q, A>(
    String path, Kind kind, Codec<Q> requestCodec, Codec<A> responseCodec, Handler<Q, A> handler) {
  /** What a call costs a node, which decides its connection, its hedging and when it is shed. */
  public enum Kind {
    MAIN,
    LOOKUP,
    QUERY,
    LONG_POLL,
    WRITE
  }

  @FunctionalInterface
  public interface Handler<Q, A> {
    A handleRequest(Repository repository, Caller caller, Q request);
  }

  public record AwaitRequest(long afterSequence, Duration timeout) {
    public static final Duration MAX_TIMEOUT = Duration.ofSeconds(5);

    public AwaitRequest {
      timeout =
          timeout.isNegative()
              ? Duration.ZERO
              : timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout;
    }
  }

  public record BlameRequest(ChangesetId changeset, RepositoryPath path) {}

  public static final Codec<Long> SEQUENCE =
      new Codec<>((sequence, encoder) -> encoder.writeVarint(sequence), Decoder::readVarint);
  private static final Codec<Tip> TIP = new Codec<>(Tip::writeTo, Tip::readFrom);
  private static final Codec<ChangesetId> CHANGESET_ID =
      new Codec<>((id, encoder) -> encoder.writeDigest(id.digest()), Decoder::readChangesetId);

  public static final Rpc<Boolean, TipBundle> READ_MAIN =
      create(
          "read-main",
          Kind.MAIN,
          Codec.NONE,
          new Codec<>(
              (bundle, encoder) -> bundle.tip().writeTo(encoder),
              decoder -> TipBundle.of(Tip.readFrom(decoder))),
          (repository, _, _) -> repository.readMain(MainRequest.TIP_ONLY));

  public static final Rpc<MainRequest, TipBundle> READ_MAIN_BUNDLE =
      create(
          "read-main-bundle",
          Kind.MAIN,
          new Codec<>(MainRequest::writeTo, MainRequest::readFrom),
          new Codec<>(TipBundle::writeTo, TipBundle::readFrom),
          (repository, _, request) -> repository.readMain(request));

  public static final Rpc<Boolean, Tip> READ_RECENT_TIP =
      create(
          "read-recent-tip",
          Kind.LOOKUP,
          Codec.NONE,
          TIP,
          (repository, _, _) -> repository.readRecentTip());

  public static final Rpc<AwaitRequest, Tip> AWAIT_TIP =
      create(
          "await-tip",
          Kind.LONG_POLL,
          new Codec<>(
              (request, encoder) ->
                  encoder
                      .writeVarint(request.afterSequence())
                      .writeVarint(request.timeout().toMillis()),
              decoder ->
                  new AwaitRequest(decoder.readVarint(), Duration.ofMillis(decoder.readVarint()))),
          TIP,
          (repository, _, request) ->
              repository.awaitTip(request.afterSequence(), request.timeout()));

  public static final Rpc<Long, ChangesetId> RESOLVE_SEQUENCE =
      create(
          "resolve-sequence",
          Kind.LOOKUP,
          SEQUENCE,
          CHANGESET_ID,
          (repository, _, sequence) -> repository.resolveSequence(sequence));

  public static final Rpc<GitCommitId, ChangesetId> RESOLVE_GIT_COMMIT =
      create(
          "resolve-git-commit",
          Kind.LOOKUP,
          new Codec<>(GitCommitId::writeTo, GitCommitId::readFrom),
          CHANGESET_ID,
          (repository, _, commit) -> repository.resolveGitCommit(commit));

  public static final Rpc<BlobId, BlobRef> FIND_BLOB =
      create(
          "find-blob",
          Kind.LOOKUP,
          new Codec<>(
              (id, encoder) -> encoder.writeDigest(id.digest()),
              decoder -> new BlobId(decoder.readDigest())),
          new Codec<>(BlobRef::writeTo, BlobRef::readFrom),
          (repository, _, id) -> repository.findBlob(id));

  public static final Rpc<HistoryQuery, List<HistoryEntry>> READ_HISTORY =
      create(
          "read-history",
          Kind.QUERY,
          new Codec<>(HistoryQuery::writeTo, HistoryQuery::readFrom),
          new Codec<>(HistoryEntry::writeTo, HistoryEntry::readFrom).toListCodec(),
          (repository, _, query) -> repository.readHistory(query));

  public static final Rpc<BlameRequest, Blame> READ_BLAME =
      create(
          "read-blame-2",
          Kind.QUERY,
          new Codec<>(
              (request, encoder) ->
                  encoder.writeDigest(request.changeset().digest()).writePath(request.path()),
              decoder -> new BlameRequest(decoder.readChangesetId(), decoder.readPath())),
          new Codec<>(Blame::writeTo, Blame::readFrom),
          (repository, _, request) -> repository.readBlame(request.changeset(), request.path()));

  public static final Rpc<BlameBatch.Request, BlameBatch> READ_BLAMES =
      create(
          "read-blames-2",
          Kind.QUERY,
          new Codec<>(BlameBatch.Request::writeTo, BlameBatch.Request::readFrom),
          new Codec<>(
              (batch, encoder) -> batch.writeTo(encoder, Blame::writeTo),
              decoder -> BlameBatch.readFrom(decoder, Blame::readFrom)),
          (repository, _, request) -> repository.readBlames(request));

  /** For senders of release 0.6.0. */
  private static final Rpc<BlameRequest, Blame> READ_BLAME_WITHOUT_PROPOSERS =
      create(
          "read-blame",
          Kind.QUERY,
          READ_BLAME.requestCodec(),
          new Codec<>(Blame::writeWithoutProposers, Blame::readWithoutProposers),
          READ_BLAME.handler());

  private static final Rpc<BlameBatch.Request, BlameBatch> READ_BLAMES_WITHOUT_PROPOSERS =
      create(
          "read-blames",
          Kind.QUERY,
          READ_BLAMES.requestCodec(),
          new Codec<>(
              (batch, encoder) -> batch.writeTo(encoder, Blame::writeWithoutProposers),
              decoder -> BlameBatch.readFrom(decoder, Blame::readWithoutProposers)),
          READ_BLAMES.handler());

  public static final Rpc<List<StoredObject>, Boolean> PUT_OBJECTS =
      create(
          "put-objects",
          Kind.WRITE,
          new Codec<>(StoredObject::writeTo, StoredObject::readFrom).toListCodec(),
          Codec.NONE,
          (repository, caller, objects) -> {
            repository.putObjects(caller, objects);
            return true;
          });

  public static final Rpc<LandRequest, LandResult> LAND =
      create(
          "land",
          Kind.WRITE,
          ChangeCodecs.LAND_REQUEST,
          ChangeCodecs.LAND_RESULT,
          Repository::land);

  public static final Rpc<Change, ChangesetId> CREATE_DRAFT =
      create(
          "create-draft", Kind.WRITE, ChangeCodecs.CHANGE, CHANGESET_ID, Repository::createDraft);

  public static final Rpc<Change, DraftBundle> CREATE_DRAFT_BUNDLE =
      create(
          "create-draft-bundle",
          Kind.WRITE,
          ChangeCodecs.CHANGE,
          new Codec<>(DraftBundle::writeTo, DraftBundle::readFrom),
          Repository::createDraftBundle);

  public static final Rpc<Change, ChangesetId> STAGE_DRAFT =
      create(
          "stage-draft",
          Kind.WRITE,
          ChangeCodecs.CHANGE,
          CHANGESET_ID,
          (repository, caller, change) -> repository.getDrafts().stageDraft(caller, change));

  public static final Rpc<DraftUpdate, Boolean> UPDATE_DRAFTS =
      create(
          "update-drafts",
          Kind.WRITE,
          new Codec<>(DraftUpdate::writeTo, DraftUpdate::readFrom),
          Codec.NONE,
          (repository, caller, update) -> {
            repository.getDrafts().updateDrafts(caller, update);
            return true;
          });

  public static final Rpc<DraftQuery, DraftPage> LIST_DRAFTS =
      create(
          "list-drafts",
          Kind.QUERY,
          DraftCodecs.QUERY,
          DraftCodecs.PAGE,
          (repository, _, query) -> repository.getDrafts().listDrafts(query));

  public static final Rpc<DraftEvents.Query, DraftEvents> READ_DRAFT_EVENTS =
      create(
          "read-draft-events",
          Kind.LONG_POLL,
          DraftCodecs.EVENTS_QUERY,
          DraftCodecs.EVENTS,
          (repository, _, query) -> repository.getDrafts().readEvents(query));

  public static final Rpc<List<ChangesetId>, List<DraftStatus>> READ_DRAFT_STATUSES =
      create(
          "read-draft-statuses",
          Kind.QUERY,
          CHANGESET_ID.toListCodec(),
          DraftCodecs.STATUS.toListCodec(),
          (repository, _, drafts) -> repository.getDrafts().readStatuses(drafts));

  public static final List<Rpc<?, ?>> ALL =
      List.of(
          READ_MAIN,
          READ_MAIN_BUNDLE,
          READ_RECENT_TIP,
          AWAIT_TIP,
          RESOLVE_SEQUENCE,
          RESOLVE_GIT_COMMIT,
          FIND_BLOB,
          READ_HISTORY,
          READ_BLAME,
          READ_BLAMES,
          READ_BLAME_WITHOUT_PROPOSERS,
          READ_BLAMES_WITHOUT_PROPOSERS,
          PUT_OBJECTS,
          LAND,
          CREATE_DRAFT,
          CREATE_DRAFT_BUNDLE,
          STAGE_DRAFT,
          UPDATE_DRAFTS,
          LIST_DRAFTS,
          READ_DRAFT_STATUSES,
          READ_DRAFT_EVENTS);

  private static <Q, A> Rpc<Q, A> create(
      String name,
      Kind kind,
      Codec<Q> requestCodec,
      Codec<A> responseCodec,
      Handler<Q, A> handler) {
    return new Rpc<>("/v1/rpc/" + name, kind, requestCodec, responseCodec, handler);
  }
}
