package dev.piton.cli.framework;

import java.io.IOException;
import java.io.InputStream;

/** The service through which {@code lib/mcp} provides {@code piton mcp}. */
public interface AgentServer {
  /**
   * Serves the messages of {@code input} until it ends, and responds on the invocation's output.
   */
  void serveMessages(Invocation invocation, InputStream input, String version)
      throws IOException, InterruptedException;
}
