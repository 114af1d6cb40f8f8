package dev.piton.client;

import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.DraftBundle;
import dev.piton.api.DraftService;
import dev.piton.api.FeedEvent;
import dev.piton.api.FeedSource;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRejections;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Want;
import dev.piton.client.protocol.Bodies;
import dev.piton.client.protocol.ContentUploader;
import dev.piton.client.protocol.FetchProtocol;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Json;
import dev.piton.client.protocol.Rpc;
import dev.piton.client.protocol.ServiceRpcs;
import dev.piton.client.routing.CallExecutor;
import dev.piton.client.routing.FeedStream;
import dev.piton.client.routing.ResumableStream;
import dev.piton.client.routing.Router;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.Endpoint;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.GitCommitId;
import dev.piton.model.Manifest;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Repository} primitives over HTTP. Thread-safe. */
public class HttpRepository implements Repository, FeedSource {
  /** After this, the node probably knows a tip that is much closer to main. */
  private static final Duration KNOWN_TIP_LIFETIME = Duration.ofSeconds(5);

  private record KnownTip(Tip tip, Deadline expiry) {}

  final Router router;
  private volatile @Nullable KnownTip knownTip;

  HttpRepository(Router router) {
    this.router = router;
  }

  @Override
  public TipBundle readMain(MainRequest request) {
    TipBundle bundle;
    if (request.equals(MainRequest.TIP_ONLY)) {
      bundle = callRpc(Rpc.READ_MAIN, null, true);
    } else {
      bundle = callRpc(Rpc.READ_MAIN_BUNDLE, null, request);
    }
    knownTip = new KnownTip(bundle.tip(), Deadline.after(KNOWN_TIP_LIFETIME));
    return bundle;
  }

  @Override
  public @Nullable Tip findKnownTip() {
    KnownTip known = knownTip;
    return known != null && known.expiry().getRemainingNanos() > 0 ? known.tip() : null;
  }

  @Override
  public Tip readRecentTip() {
    return callRpc(Rpc.READ_RECENT_TIP, null, true);
  }

  @Override
  public Tip awaitTip(long afterSequence, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Tip tip;
    do {
      Rpc.AwaitRequest request =
          new Rpc.AwaitRequest(afterSequence, Duration.ofNanos(deadlineNanos - System.nanoTime()));
      tip =
          Rpc.AWAIT_TIP
              .responseCodec()
              .decode(
                  router.exchange(
                      createCall(Rpc.AWAIT_TIP, null, request)
                          .withExtraTimeout(request.timeout())));
    } while (tip.sequence() <= afterSequence && deadlineNanos - System.nanoTime() > 1_000_000);
    return tip;
  }

  @Override
  public ChangesetId resolveSequence(long sequence) {
    return callRpc(Rpc.RESOLVE_SEQUENCE, null, sequence);
  }

  @Override
  public ChangesetId resolveGitCommit(GitCommitId commit) {
    return callRpc(Rpc.RESOLVE_GIT_COMMIT, null, commit);
  }

  @Override
  public BlobRef findBlob(BlobId id) {
    return callRpc(Rpc.FIND_BLOB, null, id);
  }

  @Override
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    return callRpc(Rpc.READ_HISTORY, null, query);
  }

  @Override
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    return callRpc(Rpc.READ_BLAME, null, new Rpc.BlameRequest(changeset, path));
  }

  @Override
  public BlameBatch readBlames(BlameBatch.Request request) {
    return callRpc(Rpc.READ_BLAMES, null, request);
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    readFetch(Call.Kind.FETCH, CallExecutor.STALL_TIMEOUT, wants, sink);
  }

  @Override
  public void fetchLarge(List<Want> wants, Consumer<StoredObject> sink) {
    readFetch(Call.Kind.LARGE_FETCH, CallExecutor.STALL_TIMEOUT, wants, sink);
  }

  @Override
  public void preload(List<Want> wants, Consumer<StoredObject> sink) {
    readFetch(Call.Kind.PRELOAD, router.getOptions().timeout(), wants, sink);
  }

  private void readFetch(
      Call.Kind kind, Duration stallTimeout, List<Want> wants, Consumer<StoredObject> sink) {
    ResumableStream.readStream(
        router,
        stallTimeout,
        new ResumableStream.Reader() {
          private long objectCount;

          @Override
          public Call createCall() {
            return Call.ofBody(
                "POST",
                FetchProtocol.PATH,
                kind,
                Headers.BINARY_TYPE,
                FetchProtocol.Request.CODEC.encode(new FetchProtocol.Request(wants, objectCount)),
                null);
          }

          @Override
          public void readResponse(InputStream input) throws IOException {
            for (StoredObject object = FetchProtocol.readObject(input);
                object != null;
                object = FetchProtocol.readObject(input)) {
              sink.accept(object);
              objectCount++;
            }
            // Reading the end of the body returns the connection to its pool.
            Decoder.check(input.read() < 0, "a fetch has data after its end");
          }

          @Override
          public long getProgress() {
            return objectCount;
          }
        });
  }

  /**
   * A fetch passes a cache's copy on unverified, but this read makes the cache verify and replace
   * it.
   */
  @Override
  public void decodeContent(StoredObject object, byte[] output, int offset) {
    try {
      object.decode(output, offset);
    } catch (CorruptDataException e) {
      byte[] content =
          object.id() instanceof BlobId id
              ? router.exchange(Call.ofGet("/v1/blobs/" + id, Call.Kind.FETCH))
              : null;
      if (content == null
          || content.length != object.getSizeBytes()
          || !Digest.compute(content).equals(object.id().digest())) {
        throw e;
      }
      System.arraycopy(content, 0, output, offset, content.length);
    }
  }

  /** Does not resume, because only the reader knows which sequence it has applied. */
  @Override
  public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
    FeedStream.readFeed(router, afterSequence, sink);
  }

  @Override
  public int getFeedSourceCount() {
    return router.getEndpointCount();
  }

  @Override
  public BlobRef putBlob(Caller caller, BlobId id, InputStream content) {
    byte[] head;
    try {
      head = content.readNBytes(Manifest.CHUNK_BYTES + 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // A small blob is buffered, so that it can fail over.
    String target = "/v1/blobs/" + id;
    Call call =
        head.length <= Manifest.CHUNK_BYTES
            ? Call.ofBody("PUT", target, Call.Kind.BULK, Headers.BINARY_TYPE, head, caller.token())
            : new Call(
                "PUT",
                target,
                Call.Kind.BULK,
                Headers.BINARY_TYPE,
                null,
                new SequenceInputStream(new ByteArrayInputStream(head), content),
                caller.token(),
                Duration.ZERO,
                null);
    return Json.MAPPER.readValue(router.exchange(call), Bodies.Uploaded.class).toBlobRef();
  }

  @Override
  public void putObjects(Caller caller, List<StoredObject> objects) {
    callRpc(Rpc.PUT_OBJECTS, caller, objects);
  }

  @Override
  public ChangesetId createDraft(Caller caller, Change change) {
    return sendDraft(Rpc.CREATE_DRAFT, caller, change);
  }

  @Override
  public DraftBundle createDraftBundle(Caller caller, Change change) {
    return sendDraft(Rpc.CREATE_DRAFT_BUNDLE, caller, change);
  }

  private <A> A sendDraft(Rpc<Change, A> rpc, Caller caller, Change change) {
    return callRpc(
        rpc, caller.ensureDraftKey(), ContentUploader.uploadContent(this, caller, change));
  }

  @Override
  public DraftService getDrafts() {
    return new HttpDrafts(this);
  }

  @Override
  public LandResult land(Caller caller, LandRequest request) {
    LandRequest compact =
        request.withoutBranch() instanceof LandRequest.OfChange land
            ? new LandRequest.OfChange(
                    land.idempotencyKey(),
                    ContentUploader.uploadContent(this, caller, land.change()))
                .withBranch(request.findBranch())
            : request;
    CallExecutor executor = new CallExecutor(router, createCall(Rpc.LAND, caller, compact));
    byte[] response;
    try {
      response = executor.readResponse();
    } catch (MemoryLimitException e) {
      // Only a conflict is that long, and it holds for every attempt.
      throw e;
    } catch (PitonException e) {
      return LandRejections.resolveRejection(e, executor.hasAttemptWithoutResponse());
    }
    try {
      return Rpc.LAND.responseCodec().decode(response, RequestContext.getCurrent()::addParsedBytes);
    } catch (CorruptDataException e) {
      return new LandResult.Unknown("malformed response: " + e.getMessage());
    }
  }

  /** Returns the first node, and the others that are not down, in the order of preference. */
  public List<Endpoint> listUsableNodes() {
    return router.rankEndpoints().stream()
        .filter(node -> !router.shouldFailOver(node, Call.Kind.LONG_POLL))
        .toList();
  }

  /** Calls a read on one of {@link #listUsableNodes}, without failover. */
  public <Q, A> A callNode(Endpoint node, ServiceMethod<Q, A> method, Q request) {
    Rpc<ServiceCall, ServiceRpcs.Response> rpc = ServiceRpcs.getRpc(method.kind());
    Call call =
        createCall(
            rpc,
            null,
            new ServiceCall(method.name(), method.kind(), method.requestCodec().encode(request)));
    return method
        .responseCodec()
        .decode(rpc.responseCodec().decode(router.exchange(call, node)).getBodyOrThrow());
  }

  /** Returns whether the probes find every node down or itself isolated. */
  public boolean isIsolated() {
    return router.isEveryEndpointDown();
  }

  /** Returns whether the last completed probe of every node failed. */
  public boolean hasEveryProbeFailed() {
    return router.hasEveryProbeFailed();
  }

  /** Probes every node, without waiting for the responses. */
  public void probeNodes() {
    router.probeEndpoints();
  }

  /** Calls {@code rpc} with the token of {@code caller}, or if that is null, the client's own. */
  public <Q, A> A callRpc(Rpc<Q, A> rpc, @Nullable Caller caller, Q request) {
    return rpc.responseCodec().decode(router.exchange(createCall(rpc, caller, request)));
  }

  @Override
  public byte[] callService(Caller caller, ServiceCall call) {
    ServiceRpcs.Response response;
    try {
      response =
          callRpc(ServiceRpcs.getRpc(call.kind()), caller.token().isEmpty() ? null : caller, call);
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        throw PitonException.unavailable(
            "nodes=" + router + " must be upgraded: they lack method=" + call.name(), e);
      }
      throw e;
    }
    return response.getBodyOrThrow();
  }

  /** A node probes its upstream with every call, so it fails over without repeating writes. */
  private boolean isHedgedDraftWrite(Rpc<?, ?> rpc) {
    return router.getOptions().policy() == RoutingPolicy.APPLICATION
        && (rpc.equals(Rpc.CREATE_DRAFT)
            || rpc.equals(Rpc.STAGE_DRAFT)
            || rpc.equals(Rpc.UPDATE_DRAFTS));
  }

  private <Q> Call createCall(Rpc<Q, ?> rpc, @Nullable Caller caller, Q request) {
    Call.Kind kind =
        switch (rpc.kind()) {
          case MAIN -> Call.Kind.MAIN;
          case LOOKUP -> Call.Kind.LOOKUP;
          case QUERY -> Call.Kind.QUERY;
          case LONG_POLL -> Call.Kind.LONG_POLL;
          case WRITE ->
              rpc.equals(Rpc.LAND)
                  ? Call.Kind.LAND
                  : isHedgedDraftWrite(rpc) ? Call.Kind.DRAFT_WRITE : Call.Kind.BULK;
        };
    return Call.ofBody(
            "POST",
            rpc.path(),
            kind,
            Headers.RPC_TYPE,
            rpc.requestCodec().encode(request),
            caller == null ? null : caller.token())
        .withDraftKey(caller == null ? null : caller.draftKey());
  }
}
