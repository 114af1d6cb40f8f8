package dev.piton.server.http;

import dev.piton.model.Limits;
import dev.piton.server.admission.RequestClass;
import java.io.IOException;
import java.util.List;

/**
 * One operation of the API.
 *
 * @param path may end in {@link #ID_SEGMENT}
 * @param parameters the names of the query parameters that it accepts
 * @param maxBodyBytes a longer request body is rejected
 */
public record Route(
    String method,
    String path,
    RequestClass requestClass,
    List<String> parameters,
    long maxBodyBytes,
    Endpoint endpoint) {
  static final String ID_SEGMENT = "{id}";

  /** The only route that needs no credential. */
  public static final String TOKEN_PATH = "/v1/token";

  /** Serves one request. Returning completes the response; throwing sends an error or aborts it. */
  @FunctionalInterface
  public interface Endpoint {
    void serve(Exchange exchange) throws IOException;
  }

  /** Returns this route with an endpoint that first runs {@code prologue}. */
  public Route withPrologue(Runnable prologue) {
    return new Route(
        method,
        path,
        requestClass,
        parameters,
        maxBodyBytes,
        exchange -> {
          prologue.run();
          endpoint.serve(exchange);
        });
  }

  public static Route ofGet(
      String path, RequestClass requestClass, Endpoint endpoint, String... parameters) {
    return new Route("GET", path, requestClass, List.of(parameters), 0, endpoint);
  }

  public static Route ofPost(String path, RequestClass requestClass, Endpoint endpoint) {
    return new Route("POST", path, requestClass, List.of(), Limits.MAX_REQUEST_BYTES, endpoint);
  }
}
