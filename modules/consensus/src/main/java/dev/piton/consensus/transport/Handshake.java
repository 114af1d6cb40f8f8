package dev.piton.consensus.transport;

import dev.piton.consensus.Voter;
import dev.piton.consensus.storage.RecordCodec;
import dev.piton.consensus.transport.FrameChannel.Frame;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;

/**
 * The first frame in each direction of a connection.
 *
 * @param addresses every voter address that the sender knows
 * @param processId the sender's
 * @param maxMessageCode the last {@link MessageType} that the sender accepts
 */
record Handshake(
    String senderId,
    String receiverId,
    List<Voter> addresses,
    long processId,
    List<Incarnations.Incarnation> incarnations,
    int maxMessageCode) {
  private static final int PROTOCOL_VERSION = 1;

  Frame encode() {
    byte[] body =
        RecordCodec.encode(output -> {
          output.writeInt(PROTOCOL_VERSION);
          output.writeUTF(senderId);
          output.writeUTF(receiverId);
          AddressBook.writeAddresses(output, addresses);
          output.writeLong(processId);
          Incarnations.writeTable(output, incarnations);
          output.writeInt(maxMessageCode);
        });
    return new Frame(0, MessageType.HANDSHAKE, body);
  }

  /** Decodes {@code frame}, and checks that it is addressed to {@code nodeId}. */
  static Handshake decode(Frame frame, String nodeId) throws IOException {
    var input = RecordCodec.openInput(frame.body());
    int version = input.readInt();
    if (frame.type() != MessageType.HANDSHAKE || version != PROTOCOL_VERSION) {
      throw new IOException("protocolVersion=" + version + ", expected " + PROTOCOL_VERSION);
    }
    String senderId = input.readUTF();
    Handshake handshake;
    try {
      handshake =
          new Handshake(
              senderId,
              input.readUTF(),
              AddressBook.readAddresses(input),
              input.readLong(),
              Incarnations.readTable(input),
              input.available() > 0 ? input.readInt() : MessageType.BASE_MAX_CODE);
    } catch (EOFException e) {
      throw new OutdatedPeerException(senderId, e);
    }
    if (!handshake.receiverId.equals(nodeId)) {
      throw new IOException(
          "peerId=%s expects nodeId=%s at the address of nodeId=%s"
              .formatted(handshake.senderId, handshake.receiverId, nodeId));
    }
    return handshake;
  }
}
