package dev.piton.server.http;

import dev.piton.api.Caller;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/**
 * What a request presented, copied from its headers so that any thread can check it again.
 *
 * @param isDiagnostic whether a node that must serve no one still answers the request
 */
record Credentials(
    @Nullable X509Certificate certificate,
    @Nullable String hostToken,
    Caller caller,
    boolean isDiagnostic) {
  /** Omits the host's token, which must not reach a log. */
  @Override
  public String toString() {
    return "Credentials[subject=" + caller.subject() + "]";
  }
}
