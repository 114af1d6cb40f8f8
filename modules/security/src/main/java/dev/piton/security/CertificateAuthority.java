package dev.piton.security;

import dev.piton.config.HostPort;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A self-signed P-256 authority that issues node certificates. Immutable. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

  /** A new certificate must be valid on a machine whose clock is behind. */
  private static final Duration BACKDATING = Duration.ofDays(7);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final PrivateKey privateKey;
  private final X509Certificate certificate;

  private CertificateAuthority(PrivateKey privateKey, X509Certificate certificate) {
    this.privateKey = privateKey;
    this.certificate = certificate;
  }

  /** Creates an authority and saves it, private key included, in {@code keyStoreFile}. */
  public static CertificateAuthority create(Path keyStoreFile, String commonName)
      throws IOException {
    try {
      KeyPair keys = generateKeyPair();
      X500Principal subject = new X500Principal("CN=" + commonName);
      X509v3CertificateBuilder builder =
          createBuilder(subject, subject, keys.getPublic(), Instant.now().plus(AUTHORITY_VALIDITY))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      X509Certificate certificate = signCertificate(builder, keys.getPrivate());
      KeyStores.writePrivateKey(
          keyStoreFile, new PrivateKeyEntry(keys.getPrivate(), new Certificate[] {certificate}));
      return new CertificateAuthority(keys.getPrivate(), certificate);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create the authority in " + keyStoreFile, e);
    }
  }

  public static CertificateAuthority read(Path keyStoreFile) {
    PrivateKeyEntry entry = KeyStores.readPrivateKey(keyStoreFile);
    return new CertificateAuthority(
        entry.getPrivateKey(), (X509Certificate) entry.getCertificate());
  }

  /**
   * Writes a new private key and its certificate, valid for both ends of a TLS connection.
   *
   * @param hosts the DNS names and IP addresses that clients connect to; not empty
   */
  public void issueKeyStore(Path file, NodeIdentity identity, List<String> hosts, Instant expiry)
      throws IOException {
    try {
      KeyPair keys = generateKeyPair();
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X500Principal issuer = certificate.getSubjectX500Principal();
      X509v3CertificateBuilder builder =
          createBuilder(issuer, identity.toPrincipal(), keys.getPublic(), expiry)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, toGeneralNames(hosts))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      Certificate[] chain = {signCertificate(builder, privateKey), certificate};
      KeyStores.writePrivateKey(file, new PrivateKeyEntry(keys.getPrivate(), chain));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate for name=" + identity.name(), e);
    }
  }

  /** Returns whether this authority issued {@code issued} for exactly this identity and hosts. */
  public boolean isIssuedFor(X509Certificate issued, NodeIdentity identity, List<String> hosts)
      throws IOException {
    try {
      issued.verify(certificate.getPublicKey());
      Extension names =
          new JcaX509CertificateHolder(issued).getExtension(Extension.subjectAlternativeName);
      return issued.getSubjectX500Principal().equals(identity.toPrincipal())
          && names != null
          && Arrays.equals(names.getExtnValue().getOctets(), toGeneralNames(hosts).getEncoded());
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  public String formatCertificatePem() throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(certificate);
    }
    return text.toString();
  }

  /** Returns whether {@code file} has what {@link #writeTrustStore} writes. */
  public boolean isOnlyTrustedIn(Path file) {
    return KeyStores.trustsOnly(file, certificate);
  }

  /** Writes the authority's certificate, without its key, as a PKCS12 trust store. */
  public void writeTrustStore(Path file) throws IOException {
    try {
      KeyStores.writeTrustStore(file, certificate);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot write the trust store " + file, e);
    }
  }

  private static GeneralNames toGeneralNames(List<String> hosts) {
    return new GeneralNames(
        hosts.stream()
            .map(host ->
                new GeneralName(
                    HostPort.isIpLiteral(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
            .toArray(GeneralName[]::new));
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Instant expiry)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(128, RANDOM),
            Date.from(Instant.now().minus(BACKDATING)),
            Date.from(expiry),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
