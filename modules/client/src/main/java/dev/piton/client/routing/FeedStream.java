package dev.piton.client.routing;

import dev.piton.api.Deadline;
import dev.piton.api.FeedEvent;
import dev.piton.client.protocol.FeedProtocol;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Rpc;
import dev.piton.client.transport.Attempt;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.Endpoint;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** One feed, from a node that serves no other feed to this client. Runs on the calling thread. */
public final class FeedStream {
  /** Five heartbeat intervals. */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(2500);

  /** Bounds the moves between sources that are not down. */
  private static final Duration MIN_DURATION = Duration.ofSeconds(1);

  private final Router router;
  private final EndpointSelector<Endpoint> selector;
  private final Endpoint source;
  private final Deadline earliestMove = Deadline.after(MIN_DURATION);

  private FeedStream(Router router, Endpoint source) {
    this.router = router;
    this.selector = router.getContext().selector();
    this.source = source;
  }

  /** Returns only by throwing UNAVAILABLE or a rejection: also when there is a better source. */
  public static void readFeed(Router router, long afterSequence, Consumer<FeedEvent> sink) {
    EndpointSelector<Endpoint> selector = router.getContext().selector();
    Endpoint source = selector.acquireFeedSource();
    if (source == null) {
      throw PitonException.unavailable("each node of " + router + " already serves a feed");
    }
    try {
      new FeedStream(router, source).readEvents(afterSequence, sink);
    } finally {
      selector.releaseFeedSource(source);
    }
  }

  private void readEvents(long afterSequence, Consumer<FeedEvent> sink) {
    try (Attempt attempt = openStream(afterSequence)) {
      attempt.setReadTimeout(STALL_TIMEOUT);
      attempt.setReplaceable(this::shouldMove);
      while (!shouldMove()) {
        sink.accept(FeedProtocol.readEvent(attempt));
      }
    } catch (IOException e) {
      if (!shouldMove()) {
        router.recordFailure(source);
        throw PitonException.unavailable(
            "the feed from " + source + " failed: " + e.getMessage(), e);
      }
    }
    throw createMoveError();
  }

  private PitonException createMoveError() {
    return PitonException.unavailable("the feed moves from " + source + " to a preferred node");
  }

  private Attempt openStream(long afterSequence) {
    byte[] body = Rpc.SEQUENCE.encode(afterSequence);
    Call call =
        Call.ofBody("POST", FeedProtocol.PATH, Call.Kind.FEED, Headers.BINARY_TYPE, body, null);
    try {
      return new CallExecutor(router, call, source, this::shouldMove).openResponse();
    } catch (PitonException e) {
      if (shouldMove()) {
        throw createMoveError();
      }
      router.recordFailure(source);
      throw e;
    }
  }

  private boolean shouldMove() {
    return !selector.isPreferredFeedSource(source)
        && (earliestMove.isExpired() || selector.getStatus(source).isDown());
  }
}
