package dev.piton.api;

import dev.piton.model.PitonException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;

/** The {@link ServiceMethod}s that one node handles itself. Thread-safe. */
public final class ServiceRegistry {
  static final String UNKNOWN_METHOD_MESSAGE = "the stores must be upgraded: they lack method=";

  private record Entry<Q, A>(ServiceMethod<Q, A> method, BiFunction<Caller, Q, A> handler) {
    byte[] handleCall(Caller caller, ServiceCall call) {
      // The kind decided the token check and the routing, and a client chooses it.
      if (call.kind() != method.kind()) {
        throw PitonException.invalidRequest(
            "method=%s has kind=%s, not %s".formatted(method.name(), method.kind(), call.kind()));
      }
      Q request =
          method
              .requestCodec()
              .decodeRequest(call.body(), RequestContext.getCurrent()::addParsedBytes);
      return method.responseCodec().encode(handler.apply(caller, request));
    }
  }

  private final Map<String, Entry<?, ?>> entriesByName = new ConcurrentHashMap<>();

  public <Q, A> void addHandler(ServiceMethod<Q, A> method, BiFunction<Caller, Q, A> handler) {
    if (entriesByName.putIfAbsent(method.name(), new Entry<>(method, handler)) != null) {
      throw new IllegalStateException("method=" + method.name() + " already has a handler");
    }
  }

  public boolean hasHandler(ServiceCall call) {
    return entriesByName.containsKey(call.name());
  }

  /** Throws UNAVAILABLE for an unknown method, since another node may be of a later release. */
  public byte[] handleCall(Caller caller, ServiceCall call) {
    Entry<?, ?> entry = entriesByName.get(call.name());
    if (entry == null) {
      throw PitonException.unavailable(
          UNKNOWN_METHOD_MESSAGE + PitonException.quoteValue(call.name()));
    }
    return entry.handleCall(caller, call);
  }
}
