package dev.piton.server.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The client disconnected, stalled or sent a broken body. It is no failure of the node. */
final class ClientException extends IOException {
  private static final long serialVersionUID = 1;

  ClientException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
