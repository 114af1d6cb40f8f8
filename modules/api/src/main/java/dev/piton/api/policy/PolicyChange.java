package dev.piton.api.policy;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.Policy;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.model.Codec;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.UUID;

/**
 * One of {@link PolicyService#CHANGES}, in a form that has its effect at most once, and never after
 * a later change of the same target.
 *
 * @param baseVersion a policy version that the sender has read since its command began
 * @param changeId the same in each attempt of one command
 * @param timeMillis the sender's clock
 */
public record PolicyChange(
    long baseVersion, long changeId, long timeMillis, String method, byte[] request) {
  /** CONFLICT if the target may have changed since {@code baseVersion}. */
  public static final ServiceMethod<PolicyChange, Policy> APPLY =
      new ServiceMethod<>(
          "policy.change",
          ServiceCall.Kind.WRITE,
          new Codec<>(
              (change, encoder) ->
                  encoder
                      .writeVarint(change.baseVersion)
                      .writeVarint(change.changeId)
                      .writeVarint(change.timeMillis)
                      .writeString(change.method)
                      .writeBytes(change.request),
              decoder ->
                  new PolicyChange(
                      decoder.readVarint(),
                      decoder.readVarint(),
                      decoder.readVarint(),
                      decoder.readString(),
                      decoder.readBytes())),
          Policy.CODEC);

  /** {@link PolicyService#READ}, with the field that release 0.8.0 appends to its response. */
  public static final ServiceMethod<Boolean, Base> READ_BASE =
      new ServiceMethod<>(
          PolicyService.READ.name(),
          PolicyService.READ.kind(),
          Codec.NONE,
          new Codec<>(
              (base, encoder) -> {
                Policy.CODEC.writer().accept(base.policy, encoder);
                encoder.writeBoolean(base.supportsApply);
              },
              decoder ->
                  new Base(
                      Policy.CODEC.reader().apply(decoder),
                      decoder.hasRemaining() && decoder.readBoolean())));

  /**
   * @param supportsApply whether every store has {@link #APPLY}
   */
  public record Base(Policy policy, boolean supportsApply) {}

  /** Returns a random value for {@code changeId}. */
  public static long createId() {
    return UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE;
  }

  /** Makes a change, and returns a policy that has it. */
  public static <Q> Policy changePolicy(
      Repository repository, Caller caller, ServiceMethod<Q, Policy> method, Q request) {
    long changeId = createId();
    Deadline deadline = Deadline.after(RequestContext.TIMEOUT);
    while (true) {
      Base base = READ_BASE.call(repository, caller, true);
      if (!base.supportsApply) {
        return method.call(repository, caller, request);
      }
      try {
        return APPLY.call(
            repository,
            caller,
            new PolicyChange(
                base.policy.version(),
                changeId,
                System.currentTimeMillis(),
                method.name(),
                method.requestCodec().encode(request)));
      } catch (PitonException e) {
        if (e.getCode() != ErrorCode.CONFLICT || deadline.isExpired()) {
          throw e;
        }
      }
    }
  }
}
