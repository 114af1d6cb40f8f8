package dev.piton.security;

import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig.KeyFiles;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.function.UnaryOperator;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** TLS contexts that trust the cluster's node authority and no other. */
public final class TlsContexts {
  private TlsContexts() {}

  /**
   * Returns the context of a node's listener and of its connections to other nodes. New handshakes
   * use a renewed key store within a second; open connections continue until their certificate
   * expires.
   */
  public static SSLContext createNodeContext(KeyFiles keys) {
    return createContext(
        keys.caCertificate(),
        KeyStores.readPem(keys.caCertificate()),
        UnaryOperator.identity(),
        new ReloadingKeyManager(keys.keyStore()));
  }

  /** Returns the context of a client that authenticates with a token only. */
  public static SSLContext createClientContext(Path caCertificate) {
    return createClientContext(caCertificate, KeyStores.readPem(caCertificate));
  }

  /** {@code pem} is the content of {@code caCertificate}, which is not read again. */
  public static SSLContext createClientContext(Path caCertificate, byte[] pem) {
    return createContext(caCertificate, pem, UnaryOperator.identity());
  }

  /**
   * Returns the context of a joined host, which has no certificate and calls only region caches.
   */
  public static SSLContext createJoinContext(Path caCertificate) {
    return createContext(caCertificate, KeyStores.readPem(caCertificate), RegionTrustManager::new);
  }

  private static SSLContext createContext(
      Path caCertificate,
      byte[] pem,
      UnaryOperator<X509TrustManager> trustRule,
      KeyManager... keyManagers) {
    try {
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(KeyStores.readPemAsTrustStore(caCertificate, pem));
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          keyManagers,
          new TrustManager[] {trustRule.apply((X509TrustManager) trust.getTrustManagers()[0])},
          null);
      disableResumption(context);
      return context;
    } catch (GeneralSecurityException e) {
      throw new ConfigException(caCertificate, "cannot create a TLS context: " + e, e);
    }
  }

  /**
   * A resumed session keeps the certificates of its first handshake, so a renewed node would go on
   * presenting the expired one. The JDK issues no ticket whose lifetime exceeds RFC 8446's 7 days.
   */
  private static void disableResumption(SSLContext context) {
    context.getServerSessionContext().setSessionTimeout(Integer.MAX_VALUE);
  }
}
