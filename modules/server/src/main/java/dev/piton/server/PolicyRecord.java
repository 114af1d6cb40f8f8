package dev.piton.server;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Policy;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.server.http.ServedHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's policy in its data directory, for a restart while it is cut off. After a failed
 * write a cache deletes the file, since an outdated record would lift revocations. Thread-safe.
 */
final class PolicyRecord {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyRecord.class);

  /** A hung disk must not keep a revocation from taking effect. */
  private static final Duration WRITE_TIMEOUT = Duration.ofMillis(300);

  private record Content(String owner, Policy policy) {
    boolean isSameVersion(@Nullable Content other) {
      return other != null
          && owner.equals(other.owner)
          && policy.version() == other.policy.version();
    }
  }

  private final Path file;
  private final String epoch;
  private final ServedHistory history;
  private final boolean isCache;
  private final boolean wasIntact;

  /** Null until there is a policy to record. */
  private @Nullable Content newest;

  private @Nullable Content written;
  private @Nullable Thread writer;
  private boolean hasFailed;

  /**
   * Gives {@code policies} the record if it is of this epoch and history, and records each later
   * version. It deletes any other record, so one that remains belongs to the node's data.
   */
  PolicyRecord(NodeConfig config, ServedHistory history, PolicyHolder policies) {
    this.file = config.dataDirectory().resolve("policy");
    this.epoch = config.epoch();
    this.history = history;
    this.isCache = config.role() != Role.STORE;
    written = readContent(history.isAwaitingReplay() ? epoch + " " : formatOwner());
    newest = written;
    wasIntact = written != null;
    if (written != null) {
      policies.adoptPolicy(written.policy());
    }
    policies.setRecorder(this::savePolicy);
  }

  /** Returns whether the node started with the policy that it last had. */
  boolean wasIntact() {
    return wasIntact;
  }

  private String formatOwner() {
    return epoch + " " + history.getHistoryId() + "\n";
  }

  private @Nullable Content readContent(String expectedPrefix) {
    try {
      String text = RecordFile.readText(file);
      if (text.startsWith(expectedPrefix)) {
        int ownerLength = text.indexOf('\n') + 1;
        return new Content(
            text.substring(0, ownerLength),
            Policy.CODEC.decode(Base64.getDecoder().decode(text.substring(ownerLength))));
      }
      Files.deleteIfExists(file);
    } catch (IOException | CorruptDataException e) {
      LOG.warn("cannot read the policy from file={}: {}", file, e.toString());
    }
    return null;
  }

  private void savePolicy(Policy policy) {
    synchronized (this) {
      if (policy.version() <= (newest == null ? 0 : newest.policy().version())) {
        return;
      }
      newest = new Content(formatOwner(), policy);
    }
    awaitWrite();
  }

  /** Writes a record that is outdated, and waits for that briefly. */
  void awaitWrite() {
    Thread current = startWriteIfOutdated();
    try {
      if (current != null) {
        current.join(WRITE_TIMEOUT);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * For a cache whose upstream has confirmed its policy. It also records the empty policy, and a
   * history that has begun since the last write. It never blocks.
   */
  synchronized void saveConfirmedPolicy() {
    newest = new Content(formatOwner(), newest == null ? Policy.EMPTY : newest.policy());
    var _ = startWriteIfOutdated();
  }

  /** Also repeats a write that has failed. It never blocks, and returns the writer if one runs. */
  synchronized @Nullable Thread startWriteIfOutdated() {
    if (writer == null && newest != null && !newest.isSameVersion(written)) {
      writer = Thread.ofPlatform().name("policy-writer").daemon().start(this::writeNewest);
    }
    return writer;
  }

  private void writeNewest() {
    for (Content content = takeNewerContent(null);
        content != null;
        content = takeNewerContent(content)) {
      boolean isWritten = tryWrite(content);
      synchronized (this) {
        written = isWritten ? content : null;
      }
    }
  }

  /** Returns null, and so ends the writer, if {@code attempted} is the newest. */
  private synchronized @Nullable Content takeNewerContent(@Nullable Content attempted) {
    if (!requireNonNull(newest).isSameVersion(attempted)) {
      return newest;
    }
    writer = null;
    return null;
  }

  private boolean tryWrite(Content content) {
    try {
      RecordFile.writeText(
          file,
          content.owner()
              + Base64.getEncoder().encodeToString(Policy.CODEC.encode(content.policy())));
      hasFailed = false;
      return true;
    } catch (IOException | RuntimeException e) {
      if (!hasFailed) {
        LOG.warn(
            "cannot record policy_version={} in file={}: {}",
            content.policy().version(),
            file,
            e.toString());
      }
      hasFailed = true;
      discardRecord();
      return false;
    }
  }

  /** A store keeps it: with no record it would start from the even older policy of its database. */
  private void discardRecord() {
    if (!isCache) {
      return;
    }
    try {
      if (Files.deleteIfExists(file)) {
        FileOperations.syncPath(requireNonNull(file.getParent()));
      }
    } catch (IOException _) {
      // The next attempt tries again.
    }
  }
}
