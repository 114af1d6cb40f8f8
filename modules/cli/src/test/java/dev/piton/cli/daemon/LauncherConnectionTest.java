package dev.piton.cli.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.cli.dispatch.CommandRunner;
import dev.piton.cli.framework.ClientPool;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class LauncherConnectionTest {
  @AutoClose private SocketChannel launcherChannel;
  @AutoClose private SocketChannel daemonChannel;
  private DataOutputStream launcherOutput;
  private LauncherConnection connection;

  @BeforeEach
  void connectChannels(@TempDir Path directory) throws IOException {
    UnixDomainSocketAddress address = UnixDomainSocketAddress.of(directory.resolve("socket"));
    try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(address);
      launcherChannel = SocketChannel.open(address);
      daemonChannel = listener.accept();
    }
    launcherOutput = new DataOutputStream(Channels.newOutputStream(launcherChannel));
    connection = new LauncherConnection(daemonChannel);
  }

  @Test
  void requestKeepsEmptyArgumentsAndEqualsSigns() throws IOException {
    byte[] strings = "/job\0cat\0\0a=b\0NAME=x=y\0malformed\0".getBytes(UTF_8);
    writeHeader(3, strings.length);
    launcherOutput.write(strings);

    LauncherRequest request = connection.readRequest();
    assertThat(request.arguments()).containsExactly("cat", "", "a=b");
    assertThat(request.environment()).isEqualTo(Map.of("NAME", "x=y"));
    assertThat(request.isStdoutTerminal()).isFalse();
    assertThat(request.isStderrTerminal()).isTrue();
  }

  @Test
  void oversizedRequestIsRejectedBeforeItIsRead() throws IOException {
    writeHeader(1, Integer.MAX_VALUE);
    assertThatThrownBy(connection::readRequest).hasMessageContaining("maxSizeBytes");
  }

  @Test
  void acknowledgedFlushFailsUnlessTheLauncherHasWrittenTheOutput() throws IOException {
    launcherOutput.write('A');
    launcherChannel.shutdownOutput();
    connection.awaitCancellation();
    OutputStream stdout = connection.openAcknowledgedStdout();

    stdout.write("first".getBytes(UTF_8));
    stdout.flush();
    stdout.write("second".getBytes(UTF_8));
    assertThatThrownBy(stdout::flush).isInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @CsvSource({"land,true", "revert,true", "log,false"})
  void commandThatRecordsItsDeliveryRequestsAnAcknowledgment(
      String command, boolean isAcknowledged, @TempDir Path directory) throws IOException {
    launcherOutput.write('A');
    var request =
        new LauncherRequest(1, false, false, directory, List.of(command, "--help"), Map.of());
    try (ClientPool clients = new ClientPool()) {
      new CommandSession(connection, directory, clients)
          .runCommand(request, new CommandRunner(), Thread::startVirtualThread);
    }
    daemonChannel.shutdownOutput();

    ByteBuffer frames = ByteBuffer.wrap(Channels.newInputStream(launcherChannel).readAllBytes());
    StringBuilder types = new StringBuilder();
    while (frames.hasRemaining()) {
      char type = (char) frames.get();
      int value = frames.getInt();
      types.append(type);
      frames.position(frames.position() + (type == 'O' ? value : 0));
    }
    assertThat(types).matches(isAcknowledged ? "SO+AX" : "SO+X");
  }

  private void writeHeader(int argumentCount, int stringBytes) throws IOException {
    launcherOutput.writeLong(1);
    launcherOutput.writeInt(2);
    launcherOutput.writeInt(argumentCount);
    launcherOutput.writeInt(stringBytes);
  }
}
