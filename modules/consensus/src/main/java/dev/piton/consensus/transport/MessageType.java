package dev.piton.consensus.transport;

import java.io.IOException;

/** The type of a frame. The codes are part of the wire format. */
public enum MessageType {
  HANDSHAKE(0, TrafficClass.CONTROL),
  RESPONSE(1, TrafficClass.CONTROL),
  ERROR(2, TrafficClass.CONTROL),
  HEARTBEAT(3, TrafficClass.CONTROL),
  APPEND_ENTRIES(4, TrafficClass.LOG),
  REQUEST_VOTE(5, TrafficClass.CONTROL),
  TIMEOUT_NOW(6, TrafficClass.CONTROL),
  READ_INDEX(7, TrafficClass.CONTROL),
  INSTALL_SNAPSHOT(8, TrafficClass.CONTROL),
  PROBE(9, TrafficClass.CONTROL),
  READ_SNAPSHOT(10, TrafficClass.SNAPSHOT),
  /** No part of Raft, so any process may send it. Unknown before release 0.4.0. */
  READ_RECORD(11, TrafficClass.SNAPSHOT),
  READ_REPORT(12, TrafficClass.CONTROL),
  OFFER_SNAPSHOT(13, TrafficClass.CONTROL);

  /** The last code that every release accepts. An unknown code closes the connection. */
  static final int BASE_MAX_CODE = 11;

  static final int MAX_CODE = values()[values().length - 1].code;

  /** Each traffic class has its own connection, so that heartbeats never queue behind bulk data. */
  enum TrafficClass {
    CONTROL,
    /** No type has this class; see {@link TransportClient#callPeerOnAlternateConnection}. */
    ALTERNATE,
    LOG,
    SNAPSHOT
  }

  final int code;
  final TrafficClass trafficClass;

  MessageType(int code, TrafficClass trafficClass) {
    this.code = code;
    this.trafficClass = trafficClass;
  }

  /** The timeout of a bulk call runs from the last progress of its connection. */
  boolean isBulk() {
    return trafficClass != TrafficClass.CONTROL;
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
