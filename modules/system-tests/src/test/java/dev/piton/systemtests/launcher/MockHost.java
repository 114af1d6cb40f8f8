package dev.piton.systemtests.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.systemtests.harness.Distribution;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A host cache that sends a job whichever operations of {@code launcher/protocol.h} it is given.
 */
final class MockHost implements AutoCloseable {
  static final int FLAG_DEFERRED = 0;
  static final int FLAG_REPLY = 1;
  static final int FLAG_BATCH = 4;

  record Operation(
      String code, int flags, int handle, String name, int otherHandle, int value, String data) {
    Operation(String code, int handle, String name, int otherHandle, String data) {
      this(code, FLAG_DEFERRED, handle, name, otherHandle, 0, data);
    }
  }

  private final Path socket;
  private final List<String> codes;
  private final ServerSocketChannel listener;

  MockHost(Path socket) throws IOException {
    this.socket = socket;
    String header = Files.readString(Distribution.getCheckout().resolve("launcher/protocol.h"));
    codes =
        List.of(
            header
                .replaceAll("(?s)/\\*.*?\\*/|\\s", "")
                .replaceAll(".*enumoperation_code\\{(.*?)}.*", "$1")
                .split(","));
    listener =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(socket));
  }

  String getUrl() {
    return "unix://" + socket;
  }

  List<String> getCodes() {
    return codes;
  }

  /** Returns a connection on which a job has begun its request. */
  SocketChannel acceptJob() throws IOException {
    SocketChannel connection = listener.accept();
    connection.read(ByteBuffer.allocate(1));
    connection.write(ISO_8859_1.encode("HTTP/1.1 200 OK\r\nContent-Length: 999999999\r\n\r\n"));
    return connection;
  }

  void sendOperations(SocketChannel connection, List<Operation> operations) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (Operation operation : operations) {
      bytes.write(
          ByteBuffer.allocate(16)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put((byte) codes.indexOf(operation.code))
              .put((byte) operation.flags)
              .putShort((short) operation.handle)
              .putShort((short) operation.otherHandle)
              .putShort((short) operation.name.length())
              .putInt(operation.value)
              .putInt(operation.data.length())
              .array());
      bytes.write((operation.name + operation.data).getBytes(ISO_8859_1));
    }
    bytes.writeTo(Channels.newOutputStream(connection));
  }

  /** Sends {@code operations} to the next job, and ends the connection without an exit code. */
  void serveJob(List<Operation> operations) throws IOException {
    try (SocketChannel connection = acceptJob()) {
      sendOperations(connection, operations);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
