package dev.piton.consensus.transport;

import java.io.IOException;

/** The type of a frame. The codes are part of the wire format. */
public enum MessageType {
  HANDSHAKE(0, Lane.CONTROL),
  RESPONSE(1, Lane.CONTROL),
  ERROR(2, Lane.CONTROL),
  HEARTBEAT(3, Lane.CONTROL),
  APPEND_ENTRIES(4, Lane.LOG),
  REQUEST_VOTE(5, Lane.CONTROL),
  TIMEOUT_NOW(6, Lane.CONTROL),
  READ_INDEX(7, Lane.CONTROL),
  INSTALL_SNAPSHOT(8, Lane.CONTROL),
  PROBE(9, Lane.CONTROL),
  READ_SNAPSHOT(10, Lane.SNAPSHOT);

  /** Each lane has its own connection, so that heartbeats never queue behind bulk data. */
  enum Lane {
    CONTROL,
    LOG,
    SNAPSHOT
  }

  final int code;
  final Lane lane;

  MessageType(int code, Lane lane) {
    this.code = code;
    this.lane = lane;
  }

  static MessageType fromCode(int code) throws IOException {
    for (MessageType type : values()) {
      if (type.code == code) {
        return type;
      }
    }
    throw new IOException("unknown message type code=" + code);
  }
}
