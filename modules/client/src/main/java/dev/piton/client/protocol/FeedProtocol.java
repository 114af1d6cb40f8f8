package dev.piton.client.protocol;

import dev.piton.api.FeedEvent;
import dev.piton.api.FeedSource;
import dev.piton.model.Codec;
import dev.piton.model.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.UnaryOperator;

/**
 * {@code POST /v1/rpc/feed}. The request is the sequence after which to start, and the response is
 * one frame per event.
 */
public final class FeedProtocol {
  public static final String PATH = "/v1/rpc/feed";
  private static final Codec<FeedEvent> EVENT =
      new Codec<>(FeedEvent::writeTo, FeedEvent::readFrom);

  private FeedProtocol() {}

  /** The server side. Flushes after each event, and returns only by throwing. */
  public static void serveRequest(
      FeedSource source, UnaryOperator<FeedEvent> filter, byte[] body, OutputStream output)
      throws IOException {
    try {
      source.streamFeed(
          Rpc.SEQUENCE.decodeRequest(body),
          event -> {
            try {
              Frames.writeFrame(EVENT.encode(filter.apply(event)), output);
              output.flush();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public static FeedEvent readEvent(InputStream input) throws IOException {
    return EVENT.decode(Frames.readFrame(input, Limits.MAX_REQUEST_BYTES));
  }
}
