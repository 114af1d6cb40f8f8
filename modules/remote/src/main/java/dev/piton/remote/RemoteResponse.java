package dev.piton.remote;

import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.remote.wire.PacketWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The body of one response, and the form in which it can still report an error. Not thread-safe.
 */
public final class RemoteResponse {
  private enum Section {
    LINES,
    SIDE_BAND,
    RAW_PACK
  }

  private final PacketWriter writer;
  private final boolean isCompressed;
  private final LongConsumer memoryReservation;
  private Consumer<GitId> commitListener = _ -> {};
  private Section section = Section.LINES;
  private boolean isRelayed;
  private Consumer<List<GitId>> wantListener = _ -> {};
  private PackRelay.@Nullable Upstream upstream;

  /**
   * @param isCompressed whether the network is slow enough to deflate a pack
   * @param memoryReservation waits for the memory to stream content of that size
   */
  public RemoteResponse(OutputStream output, boolean isCompressed, LongConsumer memoryReservation) {
    this.writer = new PacketWriter(output);
    this.isCompressed = isCompressed;
    this.memoryReservation = memoryReservation;
  }

  /** Ends the response so that Git prints {@code error}. Throws it if the protocol has no way. */
  public void sendError(PitonException error) throws IOException {
    String message = "piton: " + error.getMessage();
    switch (section) {
      case LINES -> writer.writeError(message);
      case SIDE_BAND -> writer.writeBandError(message);
      case RAW_PACK -> throw error;
    }
  }

  /** Lets {@code relayTarget} serve a fetch that is too large for this node. */
  public void setUpstream(PackRelay.@Nullable Upstream relayTarget) {
    upstream = relayTarget;
  }

  /** Marks the client as a {@link PackRelay}, which skips keep-alives before the pack. */
  public void markRelayed() {
    isRelayed = true;
  }

  boolean isRelayed() {
    return isRelayed;
  }

  boolean acceptsKeepAlive() {
    return isRelayed || writer.isMultiplexed() || section == Section.SIDE_BAND;
  }

  PackRelay.@Nullable Upstream findUpstream() {
    return upstream;
  }

  void setCommitListener(Consumer<GitId> listener) {
    commitListener = listener;
  }

  /** Reports that the response sends the wanted commit {@code id}. */
  void recordCommit(GitId id) {
    commitListener.accept(id);
  }

  /** {@code listener} gets the objects that a fetch names, before any is sent. */
  public void setWantListener(Consumer<List<GitId>> listener) {
    wantListener = listener;
  }

  void recordWants(List<GitId> wants) {
    wantListener.accept(wants);
  }

  PacketWriter getWriter() {
    return writer;
  }

  boolean isCompressed() {
    return isCompressed;
  }

  void reserveMemory(long contentBytes) {
    memoryReservation.accept(contentBytes);
  }

  void beginPack(boolean hasSideBand) {
    section = hasSideBand ? Section.SIDE_BAND : Section.RAW_PACK;
  }
}
