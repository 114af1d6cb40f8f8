package dev.piton.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.config.ConfigException;
import dev.piton.config.ReloadingFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The token of a joined host, from a file that may be replaced at any time. Thread-safe. */
final class HostCredential {
  private static final int MAX_FILE_BYTES = 16 << 10;

  private final ReloadingFile<String> file;
  private volatile String token;

  HostCredential(Path tokenFile) {
    file = new ReloadingFile<>(tokenFile, HostCredential::readToken);
    token = file.getValue();
  }

  /** Returns the token of the last {@link #refreshToken}. It never blocks. */
  String getToken() {
    return token;
  }

  /** For one thread at a time. */
  String refreshToken() {
    token = file.reloadIfChanged();
    return token;
  }

  /** No message quotes the content. */
  private static String readToken(Path path) {
    try (InputStream input = Files.newInputStream(path)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      String text = new String(bytes, UTF_8).replace("\uFEFF", "").strip();
      if (bytes.length > MAX_FILE_BYTES || !text.matches("[\\w-]+\\.[\\w-]+\\.[\\w-]+")) {
        throw new ConfigException(
            path, "expected one token, as a JWT of at most " + MAX_FILE_BYTES + " bytes of UTF-8");
      }
      return text;
    } catch (IOException e) {
      throw new ConfigException(path, "cannot read the token: " + e, e);
    }
  }
}
