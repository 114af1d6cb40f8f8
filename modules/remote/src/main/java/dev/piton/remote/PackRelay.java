package dev.piton.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.remote.wire.FetchRequest;
import dev.piton.remote.wire.PacketReader;
import dev.piton.remote.wire.PacketWriter;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fetch that an upstream node plans, because its plan exceeds this node's memory. This node keeps
 * the negotiation, and holds one packet at a time. Not thread-safe.
 */
public final class PackRelay implements Closeable {
  /** Sends a request of protocol v2 for the same URL, with the client's token. */
  @FunctionalInterface
  public interface Upstream {
    InputStream openResponse(byte[] request);
  }

  private final InputStream input;
  private final PacketReader reader;
  private final List<String> shallowLines = new ArrayList<>();

  private PackRelay(InputStream input) {
    this.input = input;
    this.reader = new PacketReader(input);
  }

  /** Returns once the upstream has selected the commits. Each packet calls {@code listener}. */
  static PackRelay open(
      Upstream upstream, FetchRequest request, List<GitId> haves, Runnable listener)
      throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    request.writeFinalRequest(haves, new PacketWriter(body));
    RequestContext.getCurrent().releaseMemory();
    RequestContext.getCurrent().restartDeadline();
    RequestContext.getCurrent().expectResponseBytes(Long.MAX_VALUE);
    PackRelay relay =
        new PackRelay(new BufferedInputStream(upstream.openResponse(body.toByteArray())));
    try {
      relay.readShallowLines(listener);
      return relay;
    } catch (RuntimeException e) {
      relay.close();
      throw e;
    }
  }

  /** Returns the lines {@code shallow ID} and {@code unshallow ID}. */
  List<String> getShallowLines() {
    return shallowLines;
  }

  /** Passes on each packet at once, so that the upstream's keep-alives reach the client. */
  void copyPack(PacketWriter writer, boolean hasSideBand) throws IOException {
    OutputStream data = hasSideBand ? writer.openDataBand() : writer.getRawOutput();
    for (byte[] packet = readPacket(); packet != null; packet = readPacket()) {
      if (packet.length > 1 && packet[0] == PacketWriter.DATA_BAND) {
        data.write(packet, 1, packet.length - 1);
      } else if (packet.length > 0 && packet[0] == PacketWriter.ERROR_BAND) {
        throw createUpstreamError(new String(packet, 1, packet.length - 1, UTF_8));
      } else if (hasSideBand) {
        writer.sendKeepAlive();
      }
    }
  }

  private void readShallowLines(Runnable listener) {
    while (true) {
      byte[] packet = readPacket();
      listener.run();
      String line = packet == null ? "" : new String(packet, UTF_8).strip();
      if (line.equals("packfile")) {
        return;
      } else if (line.startsWith("ERR ")) {
        throw createUpstreamError(line.substring("ERR ".length()));
      } else if (line.startsWith("shallow ") || line.startsWith("unshallow ")) {
        shallowLines.add(line);
      }
    }
  }

  /** Returns null at the end of a section. */
  private byte @Nullable [] readPacket() {
    byte[] packet;
    try {
      packet = reader.readPacket();
    } catch (IOException e) {
      throw PitonException.unavailable("the upstream's pack was interrupted: " + e.getMessage(), e);
    }
    if (packet == null && reader.getEnd() == PacketReader.End.INPUT) {
      throw PitonException.unavailable("the upstream's pack ended early");
    }
    RequestContext.getCurrent().restartDeadline();
    return packet;
  }

  private static PitonException createUpstreamError(String message) {
    return PitonException.unavailable(message.strip().replaceFirst("^piton: ", ""));
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
