package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;

/** Serves a repository with {@code git http-backend}, one request at a time. Thread-safe. */
final class HttpBackend implements AutoCloseable {
  /** The format of Bash's {@code times}. */
  private static final Pattern CPU_TIME = Pattern.compile("([0-9]+)m([0-9.]+)s");

  private final GitOrigin origin;
  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final DoubleAdder cpuSeconds = new DoubleAdder();
  private final ReentrantLock requestLock = new ReentrantLock();

  HttpBackend(GitOrigin origin) throws IOException {
    this.origin = origin;
    Thread.ofPlatform().name("http-backend").daemon().start(this::acceptRequests);
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort() + "/";
  }

  /** Returns the CPU time of Git's processes, without that of this relay. */
  double readCpuSeconds() {
    requestLock.lock();
    try {
      return cpuSeconds.sum();
    } finally {
      requestLock.unlock();
    }
  }

  private void acceptRequests() {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        requestLock.lock();
        try {
          socket.setTcpNoDelay(true);
          serveRequest(new BufferedInputStream(socket.getInputStream()), socket.getOutputStream());
        } finally {
          requestLock.unlock();
        }
      } catch (IOException _) {
        // The client reports it.
      }
    }
  }

  /** Git sends a Content-Length for a body below 1 MiB, as those of the benchmark are. */
  private void serveRequest(InputStream input, OutputStream output) throws IOException {
    ProcessBuilder builder =
        origin
            .commands()
            .createBuilder(
                origin.directory(), List.of("bash", "-c", "git http-backend; times >&2"));
    Map<String, String> variables = builder.environment();
    String[] request = readLine(input).split("[ ?]", -1);
    variables.put("REQUEST_METHOD", request[0]);
    variables.put("PATH_INFO", request[1]);
    variables.put("QUERY_STRING", request.length > 3 ? request[2] : "");
    variables.put("GIT_PROJECT_ROOT", origin.directory().toString());
    variables.put("GIT_HTTP_EXPORT_ALL", "1");
    for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
      String[] header = line.split(": ", 2);
      String name = header[0].toUpperCase(Locale.ROOT).replace('-', '_');
      boolean isOwnVariable = name.equals("CONTENT_TYPE") || name.equals("CONTENT_LENGTH");
      variables.put(isOwnVariable ? name : "HTTP_" + name, header[1]);
    }
    Process process = builder.start();
    try (OutputStream body = process.getOutputStream()) {
      body.write(input.readNBytes(Integer.parseInt(variables.getOrDefault("CONTENT_LENGTH", "0"))));
    }
    output.write("HTTP/1.1 200 OK\r\nConnection: close\r\n".getBytes(ISO_8859_1));
    InputStream response = process.getInputStream();
    byte[] buffer = new byte[1 << 16];
    for (int count = response.read(buffer); count >= 0; count = response.read(buffer)) {
      output.write(buffer, 0, count);
    }
    CPU_TIME
        .matcher(new String(process.getErrorStream().readAllBytes(), ISO_8859_1))
        .results()
        .skip(2) // The shell's own times.
        .forEach(time ->
            cpuSeconds.add(
                60 * Double.parseDouble(time.group(1)) + Double.parseDouble(time.group(2))));
  }

  private static String readLine(InputStream input) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new IOException("the request ends within its headers");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
