package dev.piton.mount;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.Policy;
import dev.piton.api.Scope;
import dev.piton.api.TokenInfo;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the claims of each mount's token, and has the helper end the reads of a mount once that
 * is revoked. An expiry ends none, since jobs outlast their tokens. The records are files of the
 * helper, so they outlast a restart of the host, and go with their mounts. Thread-safe.
 */
final class MountOwners {
  private static final Logger LOG = LoggerFactory.getLogger(MountOwners.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);
  private static final Codec<Caller> CODEC =
      new Codec<>(MountOwners::writeOwner, MountOwners::readOwner).toMessageCodec();

  private final Path helperSocket;
  private final Path directory;
  private final Supplier<Policy> policy;
  private volatile Supplier<List<String>> revokedKeyIds = List::of;
  private final AtomicBoolean hasRevokedOwner = new AtomicBoolean();

  MountOwners(Path helperSocket, Supplier<Policy> policy) {
    this.helperSocket = helperSocket;
    this.directory = helperSocket.resolveSibling("owners");
    this.policy = policy;
  }

  void setRevokedKeyIds(Supplier<List<String>> source) {
    revokedKeyIds = source;
  }

  void recordOwner(String mountName, Caller owner) {
    if (mountName.isEmpty() || owner.info() == null) {
      return;
    }
    try {
      Files.write(directory.resolve(mountName), CODEC.encode(owner), StandardOpenOption.WRITE);
    } catch (IOException e) {
      LOG.warn(
          "no revocation will end mount={} of subject={}: {}",
          mountName,
          owner.subject(),
          e.toString());
    }
    // The revocation may have arrived while the helper mounted.
    if (isRevoked(owner, policy.get(), revokedKeyIds.get())) {
      hasRevokedOwner.set(true);
    }
  }

  /** Checks every mount now, and after each change of the policy or the keys. */
  void enforceRevocations(BooleanSupplier hasHelper) {
    List<Object> enforced = List.of();
    Deadline retryTime = null;
    while (hasHelper.getAsBoolean()) {
      Policy current = policy.get();
      List<String> keyIds = revokedKeyIds.get();
      List<Object> state = List.of(current.version(), keyIds);
      if (hasRevokedOwner.getAndSet(false)
          || !state.equals(enforced)
          || (retryTime != null && retryTime.isExpired())) {
        enforced = state;
        retryTime = revokeMounts(current, keyIds) ? null : Deadline.after(RETRY_INTERVAL);
      }
      Deadline.after(CHECK_INTERVAL).sleepUntilExpired();
    }
  }

  /** Returns false if a mount must be tried again. */
  private boolean revokeMounts(Policy current, List<String> keyIds) {
    boolean isComplete = true;
    for (String name : requireNonNullElse(directory.toFile().list(), new String[0])) {
      try {
        byte[] record = Files.readAllBytes(directory.resolve(name));
        if (record.length > 0 && isRevoked(CODEC.decode(record), current, keyIds)) {
          revokeMount(Integer.parseInt(name));
        }
      } catch (NoSuchFileException _) {
        // The mount has ended.
      } catch (IOException | RuntimeException e) {
        LOG.warn("cannot end the reads of mount={}: {}", name, e.toString());
        isComplete = false;
      }
    }
    return isComplete;
  }

  private static boolean isRevoked(Caller owner, Policy current, List<String> keyIds) {
    String keyId = requireNonNull(owner.info()).keyId();
    return current.findRevocation(owner) != null || (keyId != null && keyIds.contains(keyId));
  }

  private void revokeMount(int watch) throws IOException {
    byte[] data =
        ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.nativeOrder()).putInt(watch).array();
    try (HelperConnection connection = HelperConnection.connect(helperSocket)) {
      var _ =
          connection.sendRequest(
              HelperConnection.REVOKE, List.of(), data, HelperConnection.NO_DESCRIPTOR);
    }
    LOG.info("ended the reads of mount={}, whose token is revoked", watch);
  }

  private static void writeOwner(Caller owner, Encoder encoder) {
    TokenInfo info = requireNonNull(owner.info());
    encoder
        .writeString(owner.subject())
        .writeOptional(info.id(), (id, output) -> output.writeString(id))
        .writeVarint(info.issueTimeMillis())
        .writeOptional(
            info.rule(),
            (rule, output) -> output.writeString(rule.name()).writeVarint(rule.version()))
        .writeOptional(info.keyId(), (id, output) -> output.writeString(id));
  }

  private static Caller readOwner(Decoder decoder) {
    return new Caller(
        decoder.readString(),
        Scope.READ,
        "",
        null,
        new TokenInfo(
            decoder.readOptional(Decoder::readString),
            decoder.readVarint(),
            false,
            decoder.readOptional(
                input -> new TokenInfo.RuleVersion(input.readString(), input.readVarint())),
            decoder.readOptional(Decoder::readString)));
  }
}
