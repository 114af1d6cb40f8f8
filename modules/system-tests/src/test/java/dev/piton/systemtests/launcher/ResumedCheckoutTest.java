package dev.piton.systemtests.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hosted checkout whose connection is lost between its publication and its output. */
class ResumedCheckoutTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  private static void forwardBytes(
      SocketChannel source, SocketChannel target, Callable<Boolean> shouldClose) {
    Thread.startVirtualThread(() -> {
      try (source;
          target) {
        ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
        while (source.read(buffer.clear()) >= 0 && !shouldClose.call()) {
          target.write(buffer.flip());
        }
      } catch (Exception _) {
        // The other direction has closed both channels.
      }
    });
  }

  /** Closes a connection instead of forwarding the host's bytes if {@code shouldClose}. */
  private static void startProxy(ServerSocketChannel listener, Callable<Boolean> shouldClose) {
    String hostUrl = Objects.requireNonNull(CLUSTER.getFirstHost().socketUrl());
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          SocketChannel client = listener.accept();
          SocketChannel host =
              SocketChannel.open(UnixDomainSocketAddress.of(URI.create(hostUrl).getPath()));
          forwardBytes(client, host, () -> false);
          forwardBytes(host, client, shouldClose);
        }
      } catch (IOException _) {
        // The listener is closed.
      }
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkoutRunsAgainAtThePublishedChangeset(boolean failsOverToJvm) throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    String published =
        CLUSTER.getApi().landFiles("Add", Map.of("old/a", "old", "new/a", "v" + failsOverToJvm));
    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace, "old").runSuccessfully();
    AtomicBoolean hasClosed = new AtomicBoolean();
    // A null address binds a short temporary path.
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(null);
    Path socket = ((UnixDomainSocketAddress) listener.getLocalAddress()).getPath();
    try (listener) {
      startProxy(
          listener,
          () -> {
            if (!Files.exists(workspace.resolve("new/a")) || hasClosed.getAndSet(true)) {
              return false;
            }
            CLUSTER.getApi().landFiles("Edit", Map.of("new/a", "later"));
            if (failsOverToJvm) {
              listener.close();
            }
            return true;
          });
      String urls = "unix://" + socket + (failsOverToJvm ? "," + CLUSTER.getFirstHost().url() : "");

      String output =
          CLUSTER
              .createCommand("checkout", workspace, "new")
              .withVariable("PITON_URL", urls)
              .runSuccessfully()
              .getStdout();

      assertThat(hasClosed).isTrue();
      assertThat(output.strip()).isEqualTo(published);
      assertThat(workspace.resolve("new/a")).hasContent("v" + failsOverToJvm);
    } finally {
      Files.delete(socket);
    }
  }
}
