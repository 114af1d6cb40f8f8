package dev.piton.security.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.piton.api.Deadline;
import dev.piton.api.TrustRule;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that one issuer's discovery document names. They outlast an outage of a day, and
 * whatever tokens arrive, at most one download begins in {@link #MIN_DOWNLOAD_INTERVAL}.
 * Thread-safe.
 */
final class DiscoveredKeys {
  private static final Logger LOG = LoggerFactory.getLogger(DiscoveredKeys.class);
  private static final Duration MIN_DOWNLOAD_INTERVAL = Duration.ofSeconds(5);
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(5);
  private static final Duration MAX_KEY_AGE = Duration.ofDays(1);
  private static final int MAX_WAITING_COUNT = 64;
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final int MAX_DOCUMENT_BYTES = 256 << 10;

  private final String issuer;
  private volatile @Nullable JWKSet keys;
  private final Semaphore waitPermits = new Semaphore(MAX_WAITING_COUNT);
  private volatile Deadline keysExpiry = Deadline.after(Duration.ZERO);
  private volatile boolean hasFailed;
  private volatile Deadline nextRefresh = Deadline.after(Duration.ZERO);
  private Deadline nextDownload = Deadline.after(Duration.ZERO);
  private CompletableFuture<JWKSet> download = CompletableFuture.completedFuture(new JWKSet());

  DiscoveredKeys(String issuer) {
    this.issuer = issuer;
  }

  /**
   * Throws UNAVAILABLE if no known key has signed {@code token}, and the issuer cannot be asked.
   */
  boolean hasSigned(OidcToken token) {
    if (keys != null && nextRefresh.isExpired()) {
      // An idle node's keys may be old, so it waits for a download, but not for a failing one.
      CompletableFuture<JWKSet> refresh = startDownloadIfDue();
      if (!hasFailed) {
        Deadline.after(TIMEOUT).awaitCompletion(refresh);
      }
    }
    JWKSet known = keys;
    return (known != null && !keysExpiry.isExpired() && token.isSignedBy(known))
        || token.isSignedBy(awaitCurrentKeys());
  }

  /** Returns the keys of the last download, without waiting for another. */
  Optional<JWKSet> findKnownKeys() {
    return Optional.ofNullable(keys);
  }

  /** The issuer may have published a key since the last download, so a refusal needs another. */
  private JWKSet awaitCurrentKeys() {
    CompletableFuture<JWKSet> current;
    Deadline dueTime;
    synchronized (this) {
      boolean mustWait = download.isDone() && !nextDownload.isExpired() && !hasFailed;
      dueTime = mustWait ? nextDownload : null;
      current = startDownloadIfDue();
    }
    if (dueTime != null) {
      if (!waitPermits.tryAcquire()) {
        throw PitonException.overloaded("too many exchanges wait for the keys of issuer=" + issuer);
      }
      try {
        dueTime.sleepUntilExpired();
      } finally {
        waitPermits.release();
      }
      current = startDownloadIfDue();
    }
    return Deadline.after(TIMEOUT).awaitResult(current, "the keys of issuer=" + issuer);
  }

  private synchronized CompletableFuture<JWKSet> startDownloadIfDue() {
    if (download.isDone() && nextDownload.isExpired()) {
      nextDownload = Deadline.after(MIN_DOWNLOAD_INTERVAL);
      download = CompletableFuture.supplyAsync(this::downloadKeys, Thread::startVirtualThread);
    }
    return download;
  }

  private JWKSet downloadKeys() {
    try {
      Map<String, Object> discovery =
          JSONObjectUtils.parse(
              downloadText(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration"));
      if (!issuer.equals(JSONObjectUtils.getString(discovery, "issuer"))) {
        throw new IOException("its discovery document names another issuer");
      }
      String url = String.valueOf(JSONObjectUtils.getString(discovery, "jwks_uri"));
      if (!url.startsWith("https://")
          && !(TrustRule.isLoopbackUrl(url) && TrustRule.isLoopbackUrl(issuer))) {
        throw new IOException(
            "jwks_uri=" + PitonException.quoteValue(url) + " is not an https URL");
      }
      JWKSet downloaded = OidcVerifier.parseKeys(downloadText(url));
      keysExpiry = Deadline.after(MAX_KEY_AGE);
      keys = downloaded;
      nextRefresh = Deadline.after(REFRESH_INTERVAL);
      hasFailed = false;
      return downloaded;
    } catch (IOException | ParseException | RuntimeException e) {
      hasFailed = true;
      LOG.warn("cannot download the keys of issuer={}: {}", issuer, e.toString());
      throw PitonException.unavailable(
          "cannot download the keys of issuer=" + issuer + ": " + e.getMessage(), e);
    }
  }

  private static String downloadText(String url) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) TIMEOUT.toMillis());
    connection.setReadTimeout((int) TIMEOUT.toMillis());
    connection.setRequestProperty("Accept", "application/json, application/jwk-set+json");
    // An interrupt closes a virtual thread's socket, which ends a response that trickles.
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    Thread thread = Thread.currentThread();
    var _ =
        completion
            .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(_ -> {
              thread.interrupt();
              return true;
            });
    try {
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("url=" + url + " returned status=" + connection.getResponseCode());
      }
      byte[] body = connection.getInputStream().readNBytes(MAX_DOCUMENT_BYTES + 1);
      Limits.checkLimit("document size_bytes", body.length, MAX_DOCUMENT_BYTES);
      return new String(body, UTF_8);
    } finally {
      completion.complete(true);
      connection.disconnect();
    }
  }
}
