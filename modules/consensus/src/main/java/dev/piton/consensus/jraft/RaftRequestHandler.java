package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.google.protobuf.Message;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.jraft.workaround.CoveredAppends;
import dev.piton.consensus.jraft.workaround.FlowControl;
import dev.piton.consensus.jraft.workaround.MemoryLog;
import dev.piton.consensus.jraft.workaround.VoteRules;
import dev.piton.consensus.recovery.RecoveryGate;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RecordCodec;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.consensus.storage.SnapshotRequest;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.RequestHandler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes peers' requests through the recovery gate to the Raft node. Thread-safe. */
final class RaftRequestHandler implements RequestHandler {
  private final RaftNode raftNode;
  private final NodeImpl node;
  private final RecoveryGate gate;
  private final ReplicaStorage storage;
  private final Lifecycle lifecycle;
  private final FlowControl flowControl;
  private final MemoryLog memoryLog;
  private final BooleanSupplier acceptsEntries;
  private final VoterNetwork network;
  private final SnapshotSources sources;
  private final SnapshotOffers offers;
  private final ReplicatedStateMachine machine;

  /** A vote either precedes a probe's response, which then shows its term, or obeys its fence. */
  private final Object voteLock = new Object();

  private volatile long lastAppendNanos = System.nanoTime();

  RaftRequestHandler(
      RaftNode raftNode,
      RecoveryGate gate,
      ReplicaStorage storage,
      Lifecycle lifecycle,
      BooleanSupplier acceptsEntries,
      VoterNetwork network,
      SnapshotSources sources,
      SnapshotOffers offers,
      ReplicatedStateMachine machine) {
    this.machine = machine;
    this.acceptsEntries = acceptsEntries;
    this.network = network;
    this.sources = sources;
    this.offers = offers;
    this.raftNode = raftNode;
    this.node = raftNode.node;
    this.gate = gate;
    this.storage = storage;
    this.lifecycle = lifecycle;
    this.flowControl = new FlowControl(node);
    this.memoryLog = new MemoryLog(node);
  }

  @Override
  public CompletableFuture<byte[]> handleRequest(MessageType type, byte[] body) throws IOException {
    if (type != MessageType.APPEND_ENTRIES && type != MessageType.INSTALL_SNAPSHOT) {
      return dispatchRequest(type, body);
    }
    Runnable responseRecorder = network.pendingAppends.recordRequest();
    try {
      CompletableFuture<byte[]> response = dispatchRequest(type, body);
      var _ = response.whenComplete((_, _) -> responseRecorder.run());
      return response;
    } catch (IOException | RuntimeException e) {
      responseRecorder.run();
      throw e;
    }
  }

  private CompletableFuture<byte[]> dispatchRequest(MessageType type, byte[] body)
      throws IOException {
    if (type != MessageType.READ_RECORD) {
      checkAvailable(!lifecycle.isStopped(), "has stopped");
      checkAvailable(type == MessageType.PROBE || gate.acceptsMessages(), "is probing its peers");
    }
    return switch (type) {
      case PROBE -> CompletableFuture.completedFuture(handleProbe(body));
      case HEARTBEAT, APPEND_ENTRIES -> handleAppend(AppendEntriesRequest.parseFrom(body));
      case REQUEST_VOTE -> {
        var request = RequestVoteRequest.parseFrom(body);
        yield callNode(_ -> handleVote(request));
      }
      case TIMEOUT_NOW -> {
        checkAvailable(gate.isOpen(), "is catching up");
        var request = TimeoutNowRequest.parseFrom(body);
        raftNode.electionTimeout.recordHandover(request.getTerm() + 1);
        yield callNode(done -> node.handleTimeoutNowRequest(request, done));
      }
      case READ_INDEX -> handleReadIndex(ReadIndexRequest.parseFrom(body));
      case READ_REPORT -> {
        checkAvailable(gate.isOpen(), "is catching up");
        yield CompletableFuture.completedFuture(network.encodeReport());
      }
      case OFFER_SNAPSHOT -> {
        checkAvailable(gate.isOpen(), "is catching up");
        yield CompletableFuture.completedFuture(
            offers.offerSnapshot(RecordCodec.openInput(body).readLong()));
      }
      case INSTALL_SNAPSHOT -> installSnapshot(InstallSnapshotRequest.parseFrom(body));
      case READ_SNAPSHOT -> CompletableFuture.completedFuture(readSnapshot(body));
      case READ_RECORD ->
          CompletableFuture.completedFuture(
              machine.readRecord(body, new RaftLogReader(storage.log)));
      case HANDSHAKE, RESPONSE, ERROR -> throw new IOException("type=" + type + " is no request");
    };
  }

  private void checkAvailable(boolean available, String state) throws IOException {
    if (!available) {
      throw new IOException("nodeId=" + raftNode.nodeId + " " + state);
    }
  }

  private CompletableFuture<byte[]> handleAppend(AppendEntriesRequest request) throws IOException {
    LogPosition snapshot = storage.getSnapshotPosition();
    if (request.getTerm() >= storage.term.getTerm()
        && CoveredAppends.contradictsSnapshot(request, snapshot)) {
      // Not corruption, which would discard the data: this replica cannot tell which is right.
      var error =
          new IOException(
              ("the snapshot of nodeId=%s at %s is of another history than the leader's log, as after a restore from another backup."
                      + " To join the leader's history, move the data directory away and start empty")
                  .formatted(raftNode.nodeId, snapshot));
      lifecycle.reportFatalError(error);
      throw error;
    }
    if (request.getTerm() >= storage.term.getTerm()) {
      lastAppendNanos = System.nanoTime();
      raftNode.recordLeaderCommit(request.getCommittedIndex());
    }
    AppendEntriesRequest uncovered = CoveredAppends.dropCoveredEntries(request, snapshot);
    checkAvailable(
        uncovered.getEntriesCount() == 0 || acceptsEntries.getAsBoolean(),
        "cannot save a snapshot, and its log is full");
    memoryLog.evictUncommitted(uncovered, storage::getLastPosition);
    return flowControl.delayResponse(
        uncovered, callNode(done -> node.handleAppendEntriesRequest(uncovered, done)));
  }

  private byte[] handleProbe(byte[] body) throws IOException {
    synchronized (voteLock) {
      return gate.handleProbe(body);
    }
  }

  private Message handleVote(RequestVoteRequest request) {
    String candidateId = PeerId.parsePeer(request.getServerId()).getIp();
    synchronized (voteLock) {
      if (!gate.allowsVote(candidateId, request.getTerm(), VoteRules.getCandidatePosition(request))
          || VoteRules.mustDeny(request, storage.getSnapshotPosition(), raftNode.isLeader())) {
        return RequestVoteResponse.newBuilder()
            .setTerm(storage.term.getTerm())
            .setGranted(false)
            .build();
      }
      RequestVoteRequest admitted =
          request.getPreVote()
              ? VoteRules.admitCandidate(request, storage.getLastPosition(), node.getCurrentConf())
              : request;
      admitted =
          VoteRules.waiveEntriesAfterRemoval(
              admitted,
              raftNode.nodeId,
              storage.getLastPosition(),
              storage.log.listConfigurations());
      return request.getPreVote() ? handlePreVote(candidateId, admitted) : castVote(admitted);
    }
  }

  private Message handlePreVote(String candidateId, RequestVoteRequest request) {
    Message response = node.handlePreVoteRequest(request);
    if (isGranted(response)) {
      raftNode.elections.recordGrantedPreVote(candidateId);
    }
    return response;
  }

  private Message castVote(RequestVoteRequest request) {
    // No pre-vote succeeds while the leader is heard, so the leader has asked for this election.
    if (node.getNodeState() == State.STATE_TRANSFERRING
        || System.nanoTime() - lastAppendNanos
            < raftNode.electionTimeout.getMillis() * 1_000_000L) {
      raftNode.electionTimeout.recordHandover(request.getTerm());
    }
    boolean granted = false;
    raftNode.elections.startVote();
    try {
      Message response = node.handleRequestVoteRequest(request);
      granted = isGranted(response);
      return response;
    } finally {
      raftNode.elections.endVote(granted);
    }
  }

  private static boolean isGranted(Message response) {
    return response instanceof RequestVoteResponse vote && vote.getGranted();
  }

  private CompletableFuture<byte[]> handleReadIndex(ReadIndexRequest request) throws IOException {
    // A follower would forward the request, possibly in a cycle.
    checkAvailable(node.isLeader(false) && !raftNode.isOutgoingLeader(), "is not the leader");
    return callNode(done -> {
      node.handleReadIndexRequest(
          request,
          new RpcResponseClosureAdapter<ReadIndexResponse>() {
            @Override
            public void run(Status status) {
              if (status.isOk()) {
                done.sendResponse(getResponse());
              } else {
                done.run(status);
              }
            }
          });
      return null;
    });
  }

  /** SOFAJRaft blocks the calling thread for the whole download. */
  private CompletableFuture<byte[]> installSnapshot(InstallSnapshotRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            install ->
                callNode(done -> node.handleInstallSnapshot(sources.addressRequest(install), done)),
            task -> Thread.ofPlatform().daemon().name("raft-snapshot-install").start(task))
        .whenComplete((_, error) -> sources.recordInstall(error == null));
  }

  private byte[] readSnapshot(byte[] body) throws IOException {
    SnapshotRequest request = SnapshotRequest.decode(body);
    offers.recordRead(request.snapshotIndex());
    // The verification of a whole file may take long on a healthy disk.
    try (var _ = request.offset() < 0 ? null : raftNode.readStalls.startRead()) {
      return request.readResponse(storage.snapshots);
    } catch (CorruptLogException e) {
      lifecycle.reportFatalError(e);
      throw e;
    }
  }

  /** Runs a handler that either returns its response, or returns null and completes the closure. */
  private static CompletableFuture<byte[]> callNode(
      Function<RpcRequestClosure, @Nullable Message> handler) {
    var context = new ResponseContext(new CompletableFuture<>());
    var done = new RpcRequestClosure(context);
    Message response = handler.apply(done);
    if (response != null) {
      done.sendResponse(response);
    }
    return context.response();
  }

  private record ResponseContext(CompletableFuture<byte[]> response) implements RpcContext {
    @Override
    public void sendResponse(Object message) {
      if (message instanceof ErrorResponse error) {
        response.completeExceptionally(
            new IOException("code=" + error.getErrorCode() + ": " + error.getErrorMsg()));
      } else {
        response.complete(((Message) message).toByteArray());
      }
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("only SOFAJRaft's request processors use it");
    }

    @Override
    public String getRemoteAddress() {
      return "peer";
    }
  }
}
