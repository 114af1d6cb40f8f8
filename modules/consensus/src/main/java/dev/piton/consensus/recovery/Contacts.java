package dev.piton.consensus.recovery;

import dev.piton.consensus.storage.ChecksummedFile;
import dev.piton.consensus.transport.TransportClient;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What a store that is configured alone knows of other stores. A contact shows that its cluster may
 * have grown since its disk and configuration were written, so a marker file keeps it across
 * restarts until the gate opens. Not thread-safe.
 */
final class Contacts {
  private final Path markerFile;
  private final TransportClient client;
  private final LossDeclarations declarations;
  private boolean wasContacted;

  Contacts(Path markerFile, TransportClient client, LossDeclarations declarations) {
    this.declarations = declarations;
    this.markerFile = markerFile;
    this.client = client;
    wasContacted = Files.exists(markerFile);
  }

  /**
   * Writes the marker if a peer has exchanged a handshake with this process. That peer runs, so it
   * is no longer lost, even if no probe follows.
   */
  void recordContact() throws IOException {
    List<String> contactedIds = client.listContactedNodeIds();
    for (String peerId : contactedIds) {
      declarations.recordContact(peerId);
    }
    if (!wasContacted && !contactedIds.isEmpty()) {
      ChecksummedFile.write(markerFile, new byte[1]);
      wasContacted = true;
    }
  }

  /**
   * Returns the stores to await after {@code round}, to which no peer responded. With an empty log,
   * a declaration of loss does not count: it would start a second history in the same epoch.
   */
  List<String> listMissingPeers(ProbeRound round) throws IOException {
    boolean isLogEmpty = round.getHighestPosition().index() == 0;
    recordContact();
    if (!wasContacted && !isLogEmpty) {
      return List.of();
    }
    return client.listKnownNodeIds().stream()
        .filter(id -> !round.states().containsKey(id))
        .filter(id -> isLogEmpty || !declarations.getLostPeerIds().contains(id))
        .sorted()
        .toList();
  }

  void deleteMarker() throws IOException {
    if (Files.deleteIfExists(markerFile)) {
      FileOperations.syncParent(markerFile);
    }
  }
}
