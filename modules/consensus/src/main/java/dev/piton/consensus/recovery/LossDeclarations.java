package dev.piton.consensus.recovery;

import dev.piton.consensus.storage.ChecksummedFile;
import dev.piton.consensus.storage.RecordCodec;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes an operator's declaration of a lost store valid for one loss. A declaration is a node id,
 * optionally followed by "#" and a number, and expires once a store with that id runs again.
 *
 * <p>A replica that relies on a declaration has sent it to every other voter. A returning store
 * probes a majority of them before it acknowledges an entry, and each syncs the expiry before it
 * responds. A later recovery without that store again needs all the others, so it learns of the
 * expiry unless a majority has lost its disks. Thread-safe.
 */
final class LossDeclarations {
  private static final Logger LOG = LoggerFactory.getLogger(LossDeclarations.class);

  private final Path file;
  private final Set<String> configured;
  private volatile Set<String> known;
  private volatile Set<String> expired = Set.of();

  LossDeclarations(Path file, Set<String> configured) throws IOException {
    this.file = file;
    this.configured = configured;
    Set<String> declarations = new TreeSet<>(configured);
    if (Files.exists(file)) {
      var input = RecordCodec.openInput(ChecksummedFile.read(file));
      declarations.addAll(readSet(input));
      expired = Set.copyOf(readSet(input));
    }
    known = declarations;
    logExpired();
  }

  /** Returns the stores for which this replica's recovery does not wait. */
  Set<String> getLostPeerIds() {
    return configured.stream()
        .filter(declaration -> !expired.contains(declaration))
        .map(LossDeclarations::getNodeId)
        .collect(Collectors.toSet());
  }

  void writeTo(DataOutput output) throws IOException {
    writeSets(output, known, expired);
  }

  private static void writeSets(DataOutput output, Set<String> known, Set<String> expired)
      throws IOException {
    RecordCodec.writeList(output, known, output::writeUTF);
    RecordCodec.writeList(output, expired, output::writeUTF);
  }

  private static List<String> readSet(DataInputStream input) throws IOException {
    return RecordCodec.readList(input, input::readUTF);
  }

  /** Durably records that {@code peerId} runs, and its declarations in {@code input}. */
  void recordContact(String peerId, DataInputStream input) throws IOException {
    recordContact(peerId, readSet(input), readSet(input));
  }

  /** Durably records that {@code peerId} runs. */
  void recordContact(String peerId) throws IOException {
    recordContact(peerId, List.of(), List.of());
  }

  private void recordContact(String peerId, List<String> peerKnown, List<String> peerExpired)
      throws IOException {
    if (known.isEmpty() && peerKnown.isEmpty() && peerExpired.isEmpty()) {
      return;
    }
    synchronized (this) {
      Set<String> newKnown = new TreeSet<>(known);
      newKnown.addAll(peerKnown);
      Set<String> newExpired = new TreeSet<>(expired);
      newExpired.addAll(peerExpired);
      newKnown.stream()
          .filter(declaration -> getNodeId(declaration).equals(peerId))
          .forEach(newExpired::add);
      if (!newKnown.equals(known) || !newExpired.equals(expired)) {
        ChecksummedFile.write(
            file, RecordCodec.encode(output -> writeSets(output, newKnown, newExpired)));
        expired = newExpired;
        known = newKnown;
        logExpired();
      }
    }
  }

  private void logExpired() {
    for (String declaration : configured) {
      if (expired.contains(declaration)) {
        LOG.warn(
            "raft.lost_stores={} has no effect, because that store has run since. Delete it; to declare another loss, use {}#{}",
            declaration,
            getNodeId(declaration),
            expired.size() + 1);
      }
    }
  }

  private static String getNodeId(String declaration) {
    return declaration.split("#", -1)[0];
  }
}
