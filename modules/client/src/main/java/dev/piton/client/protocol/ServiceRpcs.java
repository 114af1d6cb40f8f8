package dev.piton.client.protocol;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.ServiceCall;
import dev.piton.model.Codec;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The RPCs that carry the calls of every service: one for each {@link ServiceCall.Kind}. */
public final class ServiceRpcs {
  /**
   * A method's NOT_FOUND is part of the response, so the status 404 always means that the node has
   * no services, and never passes for the absence of an object.
   */
  public record Response(byte[] body, @Nullable String notFoundMessage) {
    private static final Codec<Response> CODEC =
        new Codec<>(
            (response, encoder) ->
                encoder
                    .writeBytes(response.body())
                    .writeOptional(
                        response.notFoundMessage(), (text, output) -> output.writeString(text)),
            decoder ->
                new Response(
                    decoder.readBytes(), decoder.readOptional(input -> input.readString())));

    public byte[] getBodyOrThrow() {
      if (notFoundMessage != null) {
        throw PitonException.notFound(notFoundMessage);
      }
      return body;
    }
  }

  /** In the order of {@link ServiceCall.Kind}. */
  public static final List<Rpc<ServiceCall, Response>> ALL =
      Stream.of(ServiceCall.Kind.values()).map(ServiceRpcs::createRpc).toList();

  private ServiceRpcs() {}

  @SuppressWarnings("EnumOrdinal")
  public static Rpc<ServiceCall, Response> getRpc(ServiceCall.Kind kind) {
    return ALL.get(kind.ordinal());
  }

  private static Rpc<ServiceCall, Response> createRpc(ServiceCall.Kind kind) {
    return new Rpc<>(
        "/v1/rpc/service-" + kind.name().toLowerCase(Locale.ROOT).replace('_', '-'),
        switch (kind) {
          case LOOKUP -> Rpc.Kind.LOOKUP;
          case QUERY -> Rpc.Kind.QUERY;
          case LONG_POLL -> Rpc.Kind.LONG_POLL;
          case WRITE -> Rpc.Kind.WRITE;
        },
        new Codec<>(
            (call, encoder) -> encoder.writeString(call.name()).writeBytes(call.body()),
            decoder -> new ServiceCall(decoder.readString(), kind, decoder.readBytes())),
        Response.CODEC,
        ServiceRpcs::handleCall);
  }

  private static Response handleCall(Repository repository, Caller caller, ServiceCall call) {
    try {
      return new Response(repository.callService(caller, call), null);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return new Response(new byte[0], String.valueOf(e.getMessage()));
    }
  }
}
