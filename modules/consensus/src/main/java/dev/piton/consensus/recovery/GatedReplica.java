package dev.piton.consensus.recovery;

import java.io.IOException;

/** What the {@link RecoveryGate} needs from the Raft node. Thread-safe. */
public interface GatedReplica {
  PeerState readState(boolean recovered);

  /** Durably raises the term to at least {@code term}, and spends that term's vote. */
  void forfeitVote(long term) throws IOException;

  /** Raises the term to at least {@code term}, as any message of that term does. */
  void adoptTerm(long term);

  /** Lets the node start elections, which it cannot do at first. */
  void allowCandidacy();
}
