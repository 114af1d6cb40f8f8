package dev.piton.api.policy;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.Policy;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.TrustRule;
import dev.piton.model.BlobId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Reads and changes the {@link Policy}. A change needs the admin scope, and returns the result. */
public final class PolicyService {
  /** Returns the stores' policy to an admin, linearizably. */
  public static final ServiceMethod<Boolean, Policy> READ =
      new ServiceMethod<>("policy.read", ServiceCall.Kind.QUERY, Codec.NONE, Policy.CODEC);

  /** For a downstream node: returns this node's policy if it is newer than the given version. */
  public static final ServiceMethod<Long, Optional<Policy>> POLL =
      new ServiceMethod<>(
          "policy.poll", ServiceCall.Kind.LOOKUP, Codec.VARINT, Policy.CODEC.toOptionalCodec());

  /** As {@link #POLL}, but waits a few seconds for a newer one. */
  public static final ServiceMethod<Long, Optional<Policy>> AWAIT =
      new ServiceMethod<>(
          "policy.await", ServiceCall.Kind.LONG_POLL, Codec.VARINT, Policy.CODEC.toOptionalCodec());

  public static final ServiceMethod<String, Policy> REVOKE_TOKEN =
      createChange("revoke-token", Codec.STRING);
  public static final ServiceMethod<String, Policy> REVOKE_SUBJECT =
      createChange("revoke-subject", Codec.STRING);

  public static final ServiceMethod<TrustRule, Policy> ADD_RULE =
      createChange("add-rule", TrustRule.CODEC);
  public static final ServiceMethod<String, Policy> REMOVE_RULE =
      createChange("remove-rule", Codec.STRING);

  private static final Codec<List<BlobId>> BLOB_IDS =
      new Codec<BlobId>(
              (id, encoder) -> encoder.writeDigest(id.digest()),
              decoder -> new BlobId(decoder.readDigest()))
          .toListCodec();

  /**
   * Redacts all the blobs or none. INVALID_REQUEST if main's tip has one. A blob may be absent, as
   * after a restore.
   */
  public static final ServiceMethod<List<BlobId>, Policy> REDACT = createChange("redact", BLOB_IDS);

  /**
   * Has the leader scan main's tip for the blobs, and returns whether that has ended. In a large
   * repository, {@link #REDACT} is OVERLOADED until then.
   */
  public static final ServiceMethod<List<BlobId>, Boolean> PREPARE_REDACTION =
      new ServiceMethod<>(
          "policy.prepare-redaction",
          ServiceCall.Kind.WRITE,
          BLOB_IDS,
          new Codec<>((isDone, encoder) -> encoder.writeBoolean(isDone), Decoder::readBoolean));

  public static final ServiceMethod<List<BlobId>, Policy> UNREDACT =
      createChange("unredact", BLOB_IDS);

  public static final List<ServiceMethod<?, Policy>> CHANGES =
      List.of(REVOKE_TOKEN, REVOKE_SUBJECT, ADD_RULE, REMOVE_RULE, REDACT, UNREDACT);

  private static final Duration MAX_WAIT = Duration.ofSeconds(4);

  private PolicyService() {}

  private static <Q> ServiceMethod<Q, Policy> createChange(String name, Codec<Q> requestCodec) {
    return new ServiceMethod<>(
        "policy." + name, ServiceCall.Kind.WRITE, requestCodec, Policy.CODEC);
  }

  /** Lets downstream nodes follow {@code policies}. */
  public static void addFollowerHandlers(ServiceRegistry registry, PolicyHolder policies) {
    registry.addHandler(
        POLL, (caller, version) -> awaitPolicy(caller, policies, version, Duration.ZERO));
    registry.addHandler(
        AWAIT, (caller, version) -> awaitPolicy(caller, policies, version, MAX_WAIT));
  }

  private static Optional<Policy> awaitPolicy(
      Caller caller, PolicyHolder policies, long knownVersion, Duration timeout) {
    if (!caller.token().isEmpty()) {
      caller.checkIsAdmin();
    }
    return policies.awaitNewerPolicy(knownVersion, Deadline.after(timeout));
  }
}
