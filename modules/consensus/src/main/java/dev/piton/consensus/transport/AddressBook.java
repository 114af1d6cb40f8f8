package dev.piton.consensus.transport;

import dev.piton.consensus.Voter;
import dev.piton.consensus.storage.ChecksummedFile;
import dev.piton.consensus.storage.RecordCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Maps node ids to addresses. The log identifies a voter by its id alone, so a store can move.
 * Configured addresses take precedence; the others are learned from handshakes and persisted.
 * Thread-safe; lookups never wait for the disk.
 */
public final class AddressBook {
  private final @Nullable Path file;
  private final Set<String> contactedIds = ConcurrentHashMap.newKeySet();
  private List<Voter> configuredAddresses;
  private volatile Map<String, Voter> addresses;

  /**
   * @param file null to keep learned addresses in memory only
   */
  public AddressBook(@Nullable Path file, List<Voter> configuredAddresses) throws IOException {
    this.file = file;
    this.configuredAddresses = configuredAddresses;
    Map<String, Voter> loaded = new HashMap<>();
    if (file != null && Files.exists(file)) {
      readAddresses(RecordCodec.openInput(ChecksummedFile.read(file)))
          .forEach(voter -> loaded.put(voter.nodeId(), voter));
    }
    configuredAddresses.forEach(voter -> loaded.put(voter.nodeId(), voter));
    addresses = Map.copyOf(loaded);
  }

  public Optional<Voter> findAddress(String nodeId) {
    return Optional.ofNullable(addresses.get(nodeId));
  }

  public synchronized void setConfiguredAddresses(List<Voter> voters) {
    configuredAddresses = List.copyOf(voters);
    Map<String, Voter> merged = new HashMap<>(addresses);
    voters.forEach(voter -> merged.put(voter.nodeId(), voter));
    addresses = Map.copyOf(merged);
  }

  /** Records {@code voter}. Returns false if another address is configured for its node id. */
  public synchronized boolean putAddress(Voter voter) throws IOException {
    mergeAddresses(voter.nodeId(), List.of(voter));
    return voter.equals(addresses.get(voter.nodeId()));
  }

  List<String> listContactedIds() {
    return List.copyOf(contactedIds);
  }

  List<Voter> listAddresses() {
    return List.copyOf(addresses.values());
  }

  /** Adds unknown addresses. Only a node's own report replaces a learned address. */
  synchronized void mergeAddresses(String senderId, List<Voter> reported) throws IOException {
    contactedIds.add(senderId);
    Map<String, Voter> merged = new HashMap<>(addresses);
    for (Voter voter : reported) {
      if (voter.nodeId().equals(senderId) || !merged.containsKey(voter.nodeId())) {
        merged.put(voter.nodeId(), voter);
      }
    }
    configuredAddresses.forEach(voter -> merged.put(voter.nodeId(), voter));
    if (!merged.equals(addresses)) {
      if (file != null) {
        ChecksummedFile.write(
            file,
            RecordCodec.encode(output -> writeAddresses(output, List.copyOf(merged.values()))));
      }
      addresses = Map.copyOf(merged);
    }
  }

  static void writeAddresses(DataOutput output, List<Voter> voters) throws IOException {
    RecordCodec.writeList(
        output,
        voters,
        voter -> {
          output.writeUTF(voter.nodeId());
          output.writeUTF(voter.host());
          output.writeInt(voter.port());
        });
  }

  static List<Voter> readAddresses(DataInput input) throws IOException {
    return RecordCodec.readList(
        input, () -> new Voter(input.readUTF(), input.readUTF(), input.readInt()));
  }
}
