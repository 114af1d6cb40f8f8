package dev.piton.consensus.quorum;

import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RecordCodec;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * What a voter observes of its links, beyond the small calls that others make to it.
 *
 * @param receivedBytes the size of all requests that its process has read
 * @param isBusy whether it has owed the response to an append or a snapshot for a while
 * @param unreachableIds the voters to which its own calls fail
 * @param hasSlowUplink whether it has recently left leadership because its entries did not arrive
 */
public record LinkReport(
    LogPosition lastPosition,
    long receivedBytes,
    boolean isBusy,
    List<String> unreachableIds,
    boolean hasSlowUplink) {
  /** Stands for the report of release 0.7.0, and causes no handover. */
  public static final LinkReport UNKNOWN =
      new LinkReport(LogPosition.EMPTY, 0, true, List.of(), false);

  public LinkReport {
    unreachableIds = List.copyOf(unreachableIds);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(lastPosition.term());
    output.writeLong(lastPosition.index());
    output.writeLong(receivedBytes);
    output.writeBoolean(isBusy);
    RecordCodec.writeList(output, unreachableIds, output::writeUTF);
    output.writeBoolean(hasSlowUplink);
  }

  static LinkReport readFrom(DataInputStream input) throws IOException {
    return new LinkReport(
        new LogPosition(input.readLong(), input.readLong()),
        input.readLong(),
        input.readBoolean(),
        RecordCodec.readList(input, input::readUTF),
        input.readBoolean());
  }
}
