package dev.piton.consensus.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Edits the vote of a stopped replica, for tests outside this package. */
public final class TestVotes {
  private TestVotes() {}

  public static void writeVote(Path dataDirectory, long term, String candidateId)
      throws IOException {
    new TermStorage(dataDirectory.resolve("term"), _ -> {}).writeVote(term, candidateId);
  }
}
