package dev.piton.consensus.transport;

import dev.piton.consensus.TlsOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS 1.3 with client certificates. Host names are not checked: the CA signs stores only, and the
 * handshake frame checks the node id. Thread-safe.
 */
public final class MutualTls {
  private static final Logger LOG = LoggerFactory.getLogger(MutualTls.class);
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private final TlsOptions options;
  private SSLContext context;
  private List<FileTime> modificationTimes;

  public MutualTls(TlsOptions options) throws IOException {
    this.options = options;
    modificationTimes = readModificationTimes(options);
    context = createContext(options);
  }

  /** Picks up renewed certificates, and keeps the old ones while the files are unusable. */
  private synchronized SSLContext getContext() {
    try {
      List<FileTime> currentTimes = readModificationTimes(options);
      if (!currentTimes.equals(modificationTimes)) {
        context = createContext(options);
        // Only after a success, because a chown that makes a copy readable leaves its time as it
        // is.
        modificationTimes = currentTimes;
      }
    } catch (IOException e) {
      LOG.warn("cannot reload {}: {}", options, e.toString());
    }
    return context;
  }

  private static List<FileTime> readModificationTimes(TlsOptions options) throws IOException {
    return List.of(
        Files.getLastModifiedTime(options.keyStore()),
        Files.getLastModifiedTime(options.trustStore()));
  }

  private static SSLContext createContext(TlsOptions options) throws IOException {
    char[] password = options.password().toCharArray();
    try {
      // Unlike PKIX, this key manager decrypts the key once rather than in every handshake.
      var keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(loadStore(options.keyStore(), password), password);
      var trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(loadStore(options.trustStore(), password));
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      // Issues no session tickets, since a resumed handshake checks no certificate.
      context.getServerSessionContext().setSessionTimeout(Integer.MAX_VALUE);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + options + ": " + e.getMessage(), e);
    }
  }

  private static KeyStore loadStore(Path file, char[] password)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    try (InputStream input = Files.newInputStream(file)) {
      store.load(input, password);
    } catch (IOException e) {
      throw new IOException("cannot read PKCS12 file=" + file + ": " + e, e);
    }
    return store;
  }

  /** Runs the TLS handshake on a connected socket. */
  SSLSocket secureSocket(Socket socket, boolean clientMode) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
    String address = socket.getInetAddress().getHostAddress();
    var tlsSocket =
        (SSLSocket)
            getContext().getSocketFactory().createSocket(socket, address, socket.getPort(), true);
    tlsSocket.setUseClientMode(clientMode);
    tlsSocket.setNeedClientAuth(true);
    tlsSocket.setEnabledProtocols(new String[] {"TLSv1.3"});
    tlsSocket.setEnabledCipherSuites(CipherSuites.sortSuites(tlsSocket.getEnabledCipherSuites()));
    tlsSocket.startHandshake();
    return tlsSocket;
  }
}
