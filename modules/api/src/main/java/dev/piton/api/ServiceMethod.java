package dev.piton.api;

import dev.piton.model.Codec;

/**
 * One RPC of a capability, which declares it as a constant in its own service class. Any {@link
 * Repository} carries the call to the node whose {@link ServiceRegistry} has its handler.
 *
 * <p>The request and the response are {@linkplain Codec#toMessageCodec messages}: a later release
 * may append fields. A field that an earlier store must not ignore needs a method of a new name.
 *
 * @param name unique among all services, such as {@code refs.list}
 */
public record ServiceMethod<Q, A>(
    String name, ServiceCall.Kind kind, Codec<Q> requestCodec, Codec<A> responseCodec) {
  public ServiceMethod {
    requestCodec = requestCodec.toMessageCodec();
    responseCodec = responseCodec.toMessageCodec();
  }

  /** Calls a read with the credentials of {@code repository} itself. */
  public A call(Repository repository, Q request) {
    return call(repository, Caller.SELF, request);
  }

  public A call(Repository repository, Caller caller, Q request) {
    byte[] response =
        repository.callService(caller, new ServiceCall(name, kind, requestCodec.encode(request)));
    return responseCodec.decode(response);
  }
}
