package dev.piton.security;

import dev.piton.config.ConfigException;
import dev.piton.io.AtomicFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** Reads and writes PKCS12 and PEM files. An unusable file is a {@link ConfigException}. */
public final class KeyStores {
  /** PKCS12 requires a password. It is no secret: mode 0600 is what protects a key store. */
  public static final String PASSWORD = "piton";

  private KeyStores() {}

  /** Returns the certificate of the private key in a key store. */
  public static X509Certificate readCertificate(Path keyStoreFile) {
    return (X509Certificate) readPrivateKey(keyStoreFile).getCertificate();
  }

  static PrivateKeyEntry readPrivateKey(Path file) {
    try {
      KeyStore store = readStore(file);
      for (String alias : Collections.list(store.aliases())) {
        if (store.entryInstanceOf(alias, PrivateKeyEntry.class)) {
          return (PrivateKeyEntry) store.getEntry(alias, createProtection());
        }
      }
      throw new ConfigException(file, "the key store holds no private key");
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(file, "cannot read the PKCS12 key store: " + e, e);
    }
  }

  /** Returns whether {@code file} is a trust store with exactly {@code certificate}. */
  static boolean trustsOnly(Path file, Certificate certificate) {
    try {
      KeyStore store = readStore(file);
      return store.size() == 1 && store.getCertificateAlias(certificate) != null;
    } catch (IOException | GeneralSecurityException absentOrDamaged) {
      return false;
    }
  }

  private static KeyStore readStore(Path file) throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(input, PASSWORD.toCharArray());
      return store;
    }
  }

  static byte[] readPem(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new ConfigException(file, "cannot read the PEM certificate: " + e, e);
    }
  }

  static KeyStore readPemAsTrustStore(Path file, byte[] pem) {
    try {
      return createTrustStore(parsePem(file, pem));
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(file, "cannot trust the PEM certificate: " + e, e);
    }
  }

  static Collection<? extends Certificate> parsePem(Path file, byte[] pem) {
    try (InputStream input = new ByteArrayInputStream(pem)) {
      Collection<? extends Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new ConfigException(file, "the file holds no certificate");
      }
      return certificates;
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(file, "cannot read the PEM certificate: " + e, e);
    }
  }

  static void writePrivateKey(Path file, PrivateKeyEntry entry)
      throws IOException, GeneralSecurityException {
    KeyStore store = createEmptyStore();
    store.setEntry("key", entry, createProtection());
    writeStore(file, store);
  }

  static void writeTrustStore(Path file, Certificate certificate)
      throws IOException, GeneralSecurityException {
    writeStore(file, createTrustStore(List.of(certificate)));
  }

  private static KeyStore createTrustStore(Collection<? extends Certificate> certificates)
      throws IOException, GeneralSecurityException {
    KeyStore store = createEmptyStore();
    for (Certificate certificate : certificates) {
      store.setCertificateEntry("authority-" + store.size(), certificate);
    }
    return store;
  }

  private static KeyStore createEmptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  private static void writeStore(Path file, KeyStore store)
      throws IOException, GeneralSecurityException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    store.store(bytes, PASSWORD.toCharArray());
    AtomicFiles.writeBytes(file, bytes.toByteArray(), AtomicFiles.PRIVATE);
  }

  private static KeyStore.PasswordProtection createProtection() {
    return new KeyStore.PasswordProtection(PASSWORD.toCharArray());
  }
}
