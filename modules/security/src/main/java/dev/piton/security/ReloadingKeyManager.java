package dev.piton.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.config.ReloadingFile;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents the key that a key store file currently holds. Thread-safe.
 *
 * <p>A handshake picks an alias and then asks for its key and its chain in separate calls. The
 * alias is the certificate's serial number, so a renewal between the calls cannot mix two key
 * pairs.
 */
final class ReloadingKeyManager extends X509ExtendedKeyManager {
  private static final int RETAINED_KEY_COUNT = 4;

  private final ReloadingFile<PrivateKeyEntry> keyStore;
  private final Cache<String, PrivateKeyEntry> entriesByAlias =
      Caffeine.newBuilder().maximumSize(RETAINED_KEY_COUNT).build();

  ReloadingKeyManager(Path keyStoreFile) {
    this.keyStore = new ReloadingFile<>(keyStoreFile, KeyStores::readPrivateKey);
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(keyTypes);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(keyType);
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return chooseAlias(keyTypes);
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return chooseAlias(keyType);
  }

  @Override
  public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
    return getServerAliases(keyType, issuers);
  }

  @Override
  public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
    String alias = chooseAlias(keyType);
    return alias == null ? null : new String[] {alias};
  }

  @Override
  public X509Certificate @Nullable [] getCertificateChain(String alias) {
    PrivateKeyEntry entry = entriesByAlias.getIfPresent(alias);
    if (entry == null) {
      return null;
    }
    return Arrays.stream(entry.getCertificateChain())
        .map(X509Certificate.class::cast)
        .toArray(X509Certificate[]::new);
  }

  @Override
  public @Nullable PrivateKey getPrivateKey(String alias) {
    PrivateKeyEntry entry = entriesByAlias.getIfPresent(alias);
    return entry == null ? null : entry.getPrivateKey();
  }

  private @Nullable String chooseAlias(String... keyTypes) {
    PrivateKeyEntry entry = keyStore.getValue();
    if (!Arrays.asList(keyTypes).contains(entry.getPrivateKey().getAlgorithm())) {
      return null;
    }
    String alias = ((X509Certificate) entry.getCertificate()).getSerialNumber().toString(16);
    entriesByAlias.put(alias, entry);
    return alias;
  }
}
