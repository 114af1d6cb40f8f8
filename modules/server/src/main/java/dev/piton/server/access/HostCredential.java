package dev.piton.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Deadline;
import dev.piton.api.ExchangedToken;
import dev.piton.client.PitonClient;
import dev.piton.config.ConfigException;
import dev.piton.config.ReloadingFile;
import dev.piton.model.PitonException;
import dev.piton.security.UnverifiedTokens;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The token of a joined host, from a file that may be replaced at any time. A platform's OIDC token
 * there is exchanged, and again at half of the result's lifetime. Thread-safe.
 */
final class HostCredential {
  private static final Logger LOG = LoggerFactory.getLogger(HostCredential.class);
  private static final int MAX_FILE_BYTES = 16 << 10;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  private final ReloadingFile<String> file;
  private volatile String token;
  private String exchangedText = "";
  private Deadline nextExchange = Deadline.after(Duration.ZERO);

  HostCredential(Path tokenFile) {
    file = new ReloadingFile<>(tokenFile, HostCredential::readToken);
    token = UnverifiedTokens.hasIssuer(file.getValue()) ? "" : file.getValue();
  }

  /** Returns the token of the last {@link #refreshToken}. It never blocks. */
  String getToken() {
    return token;
  }

  /**
   * For one thread at a time. A failed exchange keeps the last token, which may still be valid.
   *
   * @param wasRejected whether the region has rejected the last token
   */
  String refreshToken(PitonClient client, boolean wasRejected) {
    String text = file.reloadIfChanged();
    if (!UnverifiedTokens.hasIssuer(text)) {
      token = text;
    } else if (token.isEmpty()
        || wasRejected
        || nextExchange.isExpired()
        || !text.equals(exchangedText)) {
      exchangedText = text;
      try {
        ExchangedToken exchanged = client.exchangeToken(text);
        token = exchanged.token();
        nextExchange = Deadline.after(Duration.ofSeconds(exchanged.lifetimeSeconds() / 2));
      } catch (PitonException e) {
        if (token.isEmpty() || wasRejected) {
          throw e;
        }
        LOG.warn("cannot exchange this host's OIDC token: {}", e.getMessage());
        nextExchange = Deadline.after(RETRY_INTERVAL);
      }
    }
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
