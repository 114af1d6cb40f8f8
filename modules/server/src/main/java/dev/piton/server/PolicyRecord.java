package dev.piton.server;

import dev.piton.api.Policy;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.config.NodeConfig;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.CorruptDataException;
import dev.piton.server.http.ServedHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's policy in its data directory, for a restart while it is cut off. Thread-safe. */
final class PolicyRecord {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyRecord.class);

  /** A hung disk must not keep a revocation from taking effect. */
  private static final Duration WRITE_TIMEOUT = Duration.ofMillis(300);

  private final Path file;
  private final Supplier<String> owner;
  private Policy newest = Policy.EMPTY;
  private @Nullable Thread writer;

  private PolicyRecord(Path file, Supplier<String> owner) {
    this.file = file;
    this.owner = owner;
  }

  /**
   * Gives {@code policies} the record if it is of this epoch and history, and records each later
   * version. It deletes any other record, so one that remains belongs to the node's data.
   */
  static void attachRecord(NodeConfig config, ServedHistory history, PolicyHolder policies) {
    PolicyRecord record =
        new PolicyRecord(
            config.dataDirectory().resolve("policy"),
            () -> config.epoch() + " " + history.getHistoryId() + "\n");
    record.newest =
        record.readPolicy(history.isAwaitingReplay() ? config.epoch() + " " : record.owner.get());
    policies.adoptPolicy(record.newest);
    policies.setRecorder(record::savePolicy);
  }

  private Policy readPolicy(String expectedPrefix) {
    try {
      String text = RecordFile.readText(file);
      if (text.startsWith(expectedPrefix)) {
        return Policy.CODEC.decode(
            Base64.getDecoder().decode(text.substring(text.indexOf('\n') + 1)));
      }
      Files.deleteIfExists(file);
    } catch (IOException | CorruptDataException e) {
      LOG.warn("cannot read the policy from file={}: {}", file, e.toString());
    }
    return Policy.EMPTY;
  }

  private void savePolicy(Policy policy) {
    Thread current;
    synchronized (this) {
      if (policy.version() <= newest.version()) {
        return;
      }
      newest = policy;
      if (writer == null) {
        writer = BackgroundThreads.startLoop("policy-writer", this::writeNewest);
      }
      current = writer;
    }
    try {
      current.join(WRITE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeNewest() {
    for (Policy policy = takeNewerPolicy(0);
        policy != null;
        policy = takeNewerPolicy(policy.version())) {
      try {
        RecordFile.writeText(
            file, owner.get() + Base64.getEncoder().encodeToString(Policy.CODEC.encode(policy)));
      } catch (IOException e) {
        LOG.warn(
            "cannot record policy_version={} in file={}: {}", policy.version(), file, e.toString());
      }
    }
  }

  /** Returns null, and so ends the writer, if {@code writtenVersion} is the newest. */
  private synchronized @Nullable Policy takeNewerPolicy(long writtenVersion) {
    if (newest.version() > writtenVersion) {
      return newest;
    }
    writer = null;
    return null;
  }
}
