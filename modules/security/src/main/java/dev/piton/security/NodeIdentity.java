package dev.piton.security;

import dev.piton.config.Role;
import dev.piton.config.Values;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** The subject of a node certificate: {@code CN=name,OU=role}. */
public record NodeIdentity(String name, Role role) {
  private static final Pattern SUBJECT = Pattern.compile("CN=([^,]+),OU=([a-z]+)");

  public NodeIdentity {
    name = Values.parseName(name);
  }

  /** Reads the identity from a certificate that the TLS handshake has already verified. */
  public static NodeIdentity of(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    Matcher matcher = SUBJECT.matcher(subject);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("subject=" + subject + " is not CN=NAME,OU=ROLE");
    }
    return new NodeIdentity(matcher.group(1), Role.parse(matcher.group(2)));
  }

  X500Principal toPrincipal() {
    return new X500Principal("CN=" + name + ",OU=" + role.getWireName());
  }
}
