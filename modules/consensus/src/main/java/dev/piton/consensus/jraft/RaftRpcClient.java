package dev.piton.consensus.jraft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.piton.consensus.jraft.workaround.CommitNotifier;
import dev.piton.consensus.jraft.workaround.Elections;
import dev.piton.consensus.jraft.workaround.Elections.VoteCall;
import dev.piton.consensus.transport.MessageType;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends SOFAJRaft's requests through the transport. Thread-safe.
 *
 * <p>Every peer counts as connected. SOFAJRaft otherwise connects synchronously under the node's
 * lock, where one paused peer would stall an election.
 */
final class RaftRpcClient implements RpcClient {
  /** TCP loses nothing, so a late heartbeat response is better evidence than a timeout. */
  private static final long MIN_TIMEOUT_MILLIS = 2000;

  private record CallType(MessageType type, Message responsePrototype) {}

  private volatile @Nullable RaftNodeOptions options;

  @Override
  public boolean init(RpcOptions rpcOptions) {
    options = (RaftNodeOptions) rpcOptions;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis)
      throws RemotingException {
    RaftNodeOptions node = requireNonNull(options);
    CallType call = getCallType(request);
    AppendEntriesRequest commitNotice =
        request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0
            ? CommitNotifier.createNotice(append)
            : null;
    VoteCall voteCall =
        request instanceof RequestVoteRequest vote
            ? node.elections.startCall(endpoint.getIp(), vote.getPreVote())
            : null;
    var response = new CompletableFuture<byte[]>();
    var _ =
        response.whenComplete((body, error) -> {
          if (voteCall != null) {
            node.elections.endCall(voteCall);
          }
          if (error != null) {
            callback.complete(null, error);
            return;
          }
          try {
            Message message = call.responsePrototype().getParserForType().parseFrom(body);
            if (voteCall != null) {
              message = node.elections.filterResponse(voteCall, (RequestVoteResponse) message);
            }
            callback.complete(message, null);
            if (commitNotice != null && ((AppendEntriesResponse) message).getSuccess()) {
              node.commitNotifier.recordAcknowledgement(endpoint.getIp(), commitNotice);
            }
          } catch (InvalidProtocolBufferException e) {
            callback.complete(null, e);
          }
        });
    Duration timeout =
        voteCall != null
            ? Elections.VOTE_TIMEOUT
            : Duration.ofMillis(Math.max(timeoutMillis, MIN_TIMEOUT_MILLIS));
    try {
      byte[] body = ((Message) request).toByteArray();
      node.client.startCall(endpoint.getIp(), call.type(), body, timeout, response);
    } catch (IOException e) {
      if (voteCall != null) {
        node.elections.endCall(voteCall);
      }
      throw new RemotingException(e.getMessage(), e);
    }
  }

  private static CallType getCallType(Object request) {
    return switch (request) {
      case AppendEntriesRequest append ->
          new CallType(
              append.getEntriesCount() > 0 || append.hasData()
                  ? MessageType.APPEND_ENTRIES
                  : MessageType.HEARTBEAT,
              AppendEntriesResponse.getDefaultInstance());
      case RequestVoteRequest _ ->
          new CallType(MessageType.REQUEST_VOTE, RequestVoteResponse.getDefaultInstance());
      case TimeoutNowRequest _ ->
          new CallType(MessageType.TIMEOUT_NOW, TimeoutNowResponse.getDefaultInstance());
      case ReadIndexRequest _ ->
          new CallType(MessageType.READ_INDEX, ReadIndexResponse.getDefaultInstance());
      case InstallSnapshotRequest _ ->
          new CallType(MessageType.INSTALL_SNAPSHOT, InstallSnapshotResponse.getDefaultInstance());
      default -> throw new IllegalArgumentException("unexpected request " + request.getClass());
    };
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
    throw new UnsupportedOperationException("only the ping of an unconnected peer is synchronous");
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {
    // No replicator fails to connect, so none needs a listener.
  }

  @Override
  public void closeConnection(Endpoint endpoint) {
    // The transport owns the connections.
  }

  @Override
  public void shutdown() {
    // The transport outlives the node, so that a stopping leader can wake its successor.
  }
}
