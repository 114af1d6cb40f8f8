package dev.piton.sim.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.sim.network.SimulatedNetwork.Endpoint;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SimulatedNetworkTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private ServerSocket listener;
  private Socket client;
  private Socket server;

  @BeforeEach
  void connectAcrossRegions() throws IOException {
    listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    int port =
        network.openLink(
            new Endpoint("region-1", 1), new Endpoint("central-0", 0), listener.getLocalPort());
    client = new Socket(InetAddress.getLoopbackAddress(), port);
    server = listener.accept();
  }

  @AfterEach
  void closeSockets() throws IOException {
    client.close();
    server.close();
    listener.close();
    network.close();
  }

  @Test
  void delaysByTheRoundTripAndCountsBytes() throws IOException {
    network.setRoundTrip(Duration.ofMillis(80));
    long startNanos = System.nanoTime();
    client.getOutputStream().write(1);
    server.getOutputStream().write(server.getInputStream().read() + 1);
    assertThat(client.getInputStream().read()).isEqualTo(2);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(80));
    assertThat(network.getCrossRegionBytes()).isEqualTo(2);
  }

  @Test
  void slowSenderDelaysOnlyWhatItSends() throws IOException {
    SimulatedNetwork.NetworkFault delay =
        network.startDelay(endpoint -> endpoint.name().equals("central-0"), Duration.ofMillis(100));
    long startNanos = System.nanoTime();
    server.getOutputStream().write(1);
    assertThat(client.getInputStream().read()).isEqualTo(1);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(100));
    delay.heal();

    network.startDelay(endpoint -> endpoint.name().equals("central-0"), Duration.ofHours(1));
    client.getOutputStream().write(2);
    assertThat(server.getInputStream().read()).isEqualTo(2);
  }

  @Test
  void oneWayPartitionHoldsOnlyThatDirectionUntilHealed() throws IOException {
    SimulatedNetwork.NetworkFault partition =
        network.startPartition(endpoint -> endpoint.region() == 1, TraceEvent.Direction.INBOUND);
    client.getOutputStream().write(1);
    server.getOutputStream().write(2);
    assertThat(server.getInputStream().read()).isEqualTo(1);
    client.setSoTimeout(200);
    assertThatThrownBy(() -> client.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    partition.heal();
    client.setSoTimeout(0);
    assertThat(client.getInputStream().read()).isEqualTo(2);
  }

  @Test
  void passesOnTheEndOfTheStreamAfterItsBytes() throws IOException {
    server.getOutputStream().write(new byte[] {1, 2});
    server.close();
    assertThat(client.getInputStream().readAllBytes()).containsExactly(1, 2);
  }
}
