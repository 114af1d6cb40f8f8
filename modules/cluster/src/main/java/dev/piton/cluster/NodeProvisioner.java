package dev.piton.cluster;

import dev.piton.config.BucketConfig;
import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfig.KeyFiles;
import dev.piton.config.NodeConfigWriter;
import dev.piton.config.Role;
import dev.piton.io.AtomicFiles;
import dev.piton.security.CertificateAuthority;
import dev.piton.security.KeyStores;
import dev.piton.security.NodeIdentity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings node directories up to date, for local clusters and deployments alike. A file that is
 * already right is not touched. Immutable.
 */
final class NodeProvisioner {
  static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(365);
  static final Duration DEFAULT_RENEWAL_WINDOW = Duration.ofDays(90);

  private final String epoch;
  private final CertificateAuthority nodeAuthority;
  private final CertificateAuthority raftAuthority;
  private final String tokenKeys;
  private final Duration renewalWindow;

  /** A certificate that expires within {@code renewalWindow} is issued again. */
  NodeProvisioner(ClusterAuthority authority, Duration renewalWindow) {
    this.epoch = authority.readEpoch();
    this.nodeAuthority = authority.readNodeAuthority();
    this.raftAuthority = authority.readRaftAuthority();
    this.tokenKeys = authority.readTokenIssuer().formatPublicKeys();
    this.renewalWindow = renewalWindow;
  }

  void writeNode(Topology topology, NodeSpec node, NodeDirectory directory) throws IOException {
    NodeIdentity identity = new NodeIdentity(node.name(), node.role());
    writeKeys(identity, node.address(), directory);
    writeConfig(
        topology.createConfig(node, epoch, directory),
        node.role() == Role.STORE ? topology.bucket() : null,
        directory);
  }

  /** Writes {@code base} with {@code bucket}, whose credentials the directory gets a copy of. */
  static void writeConfig(NodeConfig base, @Nullable BucketConfig bucket, NodeDirectory directory)
      throws IOException {
    Path copy = directory.getBucketCredentials();
    Path source = bucket == null ? null : bucket.credentialsFile();
    if (source == null) {
      Files.deleteIfExists(copy);
    } else if (!Files.isRegularFile(source)) {
      throw new ConfigException(source, "bucket.credentials_file is not a file");
    } else if (Files.notExists(copy) || Files.mismatch(source, copy) >= 0) {
      AtomicFiles.writeBytes(copy, Files.readAllBytes(source), AtomicFiles.PRIVATE);
    }
    NodeConfig config = base.withBucket(bucket == null ? null : bucket.withCredentialsFile(copy));
    Path configFile = directory.getConfigFile();
    writeIfChanged(configFile, NodeConfigWriter.format(config, configFile));
  }

  void writeKeys(NodeIdentity identity, String address, NodeDirectory directory)
      throws IOException {
    Files.createDirectories(directory.path());
    KeyFiles keys = directory.getKeyFiles();

    writeIfChanged(keys.caCertificate(), nodeAuthority.formatCertificatePem());
    writeIfChanged(keys.tokenKeys(), tokenKeys);
    issueIfNeeded(nodeAuthority, keys.keyStore(), identity, address);
    if (identity.role() == Role.STORE) {
      // The unit can make only an existing directory writable.
      Files.createDirectories(keys.getStartedEpochsDirectory());
      issueIfNeeded(raftAuthority, directory.getRaftKeyStore(), identity, address);
      if (!raftAuthority.isOnlyTrustedIn(directory.getRaftTrustStore())) {
        raftAuthority.writeTrustStore(directory.getRaftTrustStore());
      }
    } else {
      // The name may have belonged to a store, whose Raft key must not reach a cache's machine.
      Files.deleteIfExists(directory.getRaftKeyStore());
    }
  }

  static void writeIfChanged(Path file, String text) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (Files.exists(file) && Arrays.equals(Files.readAllBytes(file), bytes)) {
      return;
    }
    AtomicFiles.writeBytes(file, bytes, AtomicFiles.PUBLIC);
  }

  private void issueIfNeeded(
      CertificateAuthority authority, Path keyStore, NodeIdentity identity, String address)
      throws IOException {
    if (isCurrent(authority, keyStore, identity, address)) {
      return;
    }
    authority.issueKeyStore(
        keyStore, identity, List.of(address), Instant.now().plus(CERTIFICATE_VALIDITY));
  }

  private boolean isCurrent(
      CertificateAuthority authority, Path keyStore, NodeIdentity identity, String address)
      throws IOException {
    try {
      X509Certificate certificate = KeyStores.readCertificate(keyStore);
      return authority.isIssuedFor(certificate, identity, List.of(address))
          && !Files.getPosixFilePermissions(keyStore).contains(PosixFilePermission.OTHERS_READ)
          && certificate.getNotAfter().toInstant().isAfter(Instant.now().plus(renewalWindow));
    } catch (ConfigException absentOrDamaged) {
      return false;
    }
  }
}
