package dev.piton.client.routing;

import dev.piton.client.protocol.FetchProtocol;
import dev.piton.client.transport.Attempt;
import dev.piton.client.transport.Call;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;

/**
 * Reads a streamed response, and resumes it on any node when its connection fails or becomes
 * unresponsive.
 */
public final class ResumableStream {
  /**
   * Reads from the position that it has reached; an IOException means that the connection failed.
   */
  public interface Reader {
    Call createCall();

    void readResponse(InputStream input) throws IOException;

    /** Returns a number that grows with every unit read. */
    long getProgress();
  }

  private static final int MAX_RESUME_ATTEMPT_COUNT = 3;

  private ResumableStream() {}

  /**
   * {@code stallTimeout} applies while there is another node to resume on; otherwise the client's
   * timeout does.
   */
  public static void readStream(Router router, Duration stallTimeout, Reader reader) {
    Router.Options options = router.getOptions();
    int failureCount = 0;
    while (true) {
      long progress = reader.getProgress();
      Call call = reader.createCall();
      Attempt attempt = openResponse(router, call, progress);
      try (attempt) {
        attempt.setReadTimeout(
            router.getEndpointCount() > 1 && failureCount == 0 ? stallTimeout : options.timeout());
        if (failureCount == 0 && router.getEndpointCount() > 1) {
          attempt.setReplaceable(() -> router.shouldFailOver(attempt.getEndpoint(), call.kind()));
        }
        reader.readResponse(attempt);
        return;
      } catch (IOException e) {
        router.recordFailure(attempt.getEndpoint());
        failureCount = reader.getProgress() == progress ? failureCount + 1 : 0;
        boolean hasTimedOut = e instanceof SocketTimeoutException && router.getEndpointCount() == 1;
        if (failureCount > 1 || hasTimedOut || Thread.currentThread().isInterrupted()) {
          throw PitonException.unavailable(
              "the response from "
                  + attempt.getEndpoint()
                  + " failed in mid-stream: "
                  + e.getMessage(),
              e);
        }
      }
    }
  }

  /**
   * A cold cache may need several requests for the trees that a resumed fetch skips. It keeps them.
   */
  private static Attempt openResponse(Router router, Call call, long progress) {
    boolean isResumedFetch = call.target().equals(FetchProtocol.PATH) && progress > 0;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return router.openStream(call);
      } catch (PitonException e) {
        if (!isResumedFetch
            || e.getCode() != ErrorCode.UNAVAILABLE
            || attemptCount == MAX_RESUME_ATTEMPT_COUNT
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }
}
