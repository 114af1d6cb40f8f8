package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A reverse proxy on loopback, with nginx's default proxy settings and {@code directives}. */
final class Nginx implements AutoCloseable {
  private static final Path EXECUTABLE = Path.of("/usr/sbin/nginx");

  private final Process process;
  private final int port;

  Nginx(Path directory, String upstreamUrl, String directives) throws IOException {
    assumeTrue(Files.isExecutable(EXECUTABLE), "nginx is not installed");
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Files.writeString(
        directory.resolve("nginx.conf"),
        """
        daemon off; master_process off; pid nginx.pid; error_log stderr crit;
        events {}
        http {
          access_log off;
          client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
          uwsgi_temp_path uwsgi; scgi_temp_path scgi;
          server { listen 127.0.0.1:%d; location / { proxy_pass %s; %s } }
        }
        """
            .formatted(port, upstreamUrl, directives));
    process =
        new ProcessBuilder(
                EXECUTABLE.toString(), "-e", "stderr", "-p", directory + "/", "-c", "nginx.conf")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    // The file is written after the port is bound.
    while (!Files.exists(directory.resolve("nginx.pid"))) {
      assertThat(process.isAlive()).as("nginx is running").isTrue();
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  String getUrl() {
    return "http://127.0.0.1:" + port;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
