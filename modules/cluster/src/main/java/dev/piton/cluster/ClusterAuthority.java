package dev.piton.cluster;

import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig.KeyFiles;
import dev.piton.config.Role;
import dev.piton.config.TomlTable;
import dev.piton.config.Values;
import dev.piton.io.AtomicFiles;
import dev.piton.io.FileOperations;
import dev.piton.security.CertificateAuthority;
import dev.piton.security.NodeIdentity;
import dev.piton.security.TokenIssuer;
import dev.piton.security.TokenVerifier;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A cluster's epoch, history id and signing keys, kept in {@code authority/} of a local cluster or
 * a deployment. No node needs this directory.
 */
public final class ClusterAuthority {
  private static final String EPOCH_NAME = "epoch.toml";
  private static final String HISTORY_NAME = "history.toml";
  private static final String NODE_AUTHORITY_NAME = "node-ca.p12";
  private static final String RAFT_AUTHORITY_NAME = "raft-ca.p12";
  private static final String SIGNING_KEYS_NAME = "token-signing-keys.json";
  private static final String CA_CERTIFICATE_NAME = "ca.pem";

  private final Path clusterDirectory;
  private final Path directory;

  private ClusterAuthority(Path clusterDirectory) {
    this.clusterDirectory = clusterDirectory;
    this.directory = getDirectory(clusterDirectory);
  }

  public static ClusterAuthority open(Path clusterDirectory) {
    if (!Files.isDirectory(getDirectory(clusterDirectory))) {
      throw new ConfigException(
          clusterDirectory, "expected a directory written by `piton cluster up` or `piton deploy`");
    }
    return new ClusterAuthority(clusterDirectory);
  }

  static Path getDirectory(Path clusterDirectory) {
    return clusterDirectory.resolve("authority");
  }

  /** Publishes the directory with one rename, so an interrupted run leaves no partial authority. */
  static ClusterAuthority create(Path clusterDirectory) throws IOException {
    Path staging = Files.createTempDirectory(clusterDirectory, ".authority");
    String epoch = Values.createEpoch();
    AtomicFiles.writeText(
        staging.resolve(EPOCH_NAME), "epoch = \"" + epoch + "\"\n", AtomicFiles.PUBLIC);
    CertificateAuthority nodeAuthority =
        CertificateAuthority.create(staging.resolve(NODE_AUTHORITY_NAME), "Piton nodes " + epoch);
    AtomicFiles.writeText(
        staging.resolve(CA_CERTIFICATE_NAME),
        nodeAuthority.formatCertificatePem(),
        AtomicFiles.PUBLIC);
    CertificateAuthority.create(staging.resolve(RAFT_AUTHORITY_NAME), "Piton Raft " + epoch);
    TokenIssuer.create().write(staging.resolve(SIGNING_KEYS_NAME));
    Files.move(staging, getDirectory(clusterDirectory), StandardCopyOption.ATOMIC_MOVE);
    FileOperations.createDirectory(clusterDirectory);
    return new ClusterAuthority(clusterDirectory);
  }

  /** Returns the PEM certificate that an HTTPS client must trust. */
  public Path getCaCertificate() {
    return directory.resolve(CA_CERTIFICATE_NAME);
  }

  public TokenIssuer readTokenIssuer() {
    return TokenIssuer.read(directory.resolve(SIGNING_KEYS_NAME)).withEpoch(readEpoch());
  }

  /** Changes the signing keys, and rewrites the public key set of every node directory. */
  public TokenIssuer updateTokenKeys(UnaryOperator<TokenIssuer> update) throws IOException {
    try (DirectoryLock _ = DirectoryLock.acquire(clusterDirectory);
        DirectoryStream<Path> nodeDirectories =
            Files.newDirectoryStream(
                NodeDirectory.getParentDirectory(clusterDirectory), Files::isDirectory)) {
      TokenIssuer issuer = update.apply(readTokenIssuer());
      int revokedCount =
          (int) issuer.getKeyIds().stream().filter(listRevokedKeyIds()::contains).count();
      if (revokedCount == issuer.getKeyIds().size()) {
        checkNoKeyIsRevoked();
      }
      issuer = issuer.removeOldestKeys(revokedCount);
      // Public keys first: no token may be signed by a key that a node directory lacks.
      for (Path path : nodeDirectories) {
        AtomicFiles.writeText(
            new NodeDirectory(path).getKeyFiles().tokenKeys(),
            issuer.formatPublicKeys(),
            AtomicFiles.PUBLIC);
      }
      issuer.write(directory.resolve(SIGNING_KEYS_NAME));
      return issuer;
    }
  }

  /** Rejects a directory that was saved before a revocation, and has since been put back. */
  void checkNoKeyIsRevoked() throws IOException {
    List<String> keyIds = listRevokedKeyIds();
    if (!keyIds.isEmpty()) {
      throw new ConfigException(
          directory.resolve(SIGNING_KEYS_NAME),
          ("keys=%s were revoked: no node directory has them. Restore the current authority/, or run"
                  + " `piton token rotate` and issue new tokens")
              .formatted(keyIds));
    }
  }

  /** A key reaches every node directory before this one, and leaves them oldest first. */
  private List<String> listRevokedKeyIds() throws IOException {
    TokenIssuer issuer = readTokenIssuer();
    Set<String> deployedIds = new HashSet<>();
    Path nodesDirectory = NodeDirectory.getParentDirectory(clusterDirectory);
    if (Files.isDirectory(nodesDirectory)) {
      for (Path path : FileOperations.listDirectory(nodesDirectory)) {
        try {
          List<String> keyIds =
              new TokenVerifier(new NodeDirectory(path).getKeyFiles().tokenKeys()).readKeyIds();
          // A directory with a key that this authority has revoked is the older of the two.
          if (Collections.disjoint(keyIds, issuer.getRevokedKeyIds())) {
            deployedIds.addAll(keyIds);
          }
        } catch (ConfigException _) {
          // An absent or damaged file is written again.
        }
      }
    }
    return issuer.getKeyIds().stream()
        .takeWhile(id -> !deployedIds.isEmpty() && !deployedIds.contains(id))
        .toList();
  }

  /** Writes the PEM certificate again if it is absent or damaged. */
  void repairCaCertificate() throws IOException {
    NodeProvisioner.writeIfChanged(getCaCertificate(), readNodeAuthority().formatCertificatePem());
  }

  /** Writes a short-lived node certificate, which permits reads whatever token keys a node has. */
  KeyFiles issueProbeKeys(Path outputDirectory) throws IOException {
    KeyFiles keys = new NodeDirectory(outputDirectory).getKeyFiles();
    CertificateAuthority authority = readNodeAuthority();
    Files.writeString(keys.caCertificate(), authority.formatCertificatePem());
    authority.issueKeyStore(
        keys.keyStore(),
        new NodeIdentity("cluster-status", Role.HOST),
        List.of("cluster-status.invalid"),
        Instant.now().plus(Duration.ofHours(1)));
    return keys;
  }

  String readEpoch() {
    return TomlTable.read(directory.resolve(EPOCH_NAME)).getValue("epoch", Values::parseEpoch);
  }

  /** Returns the id of the history that has begun, if it is recorded. */
  Optional<String> findHistory() {
    Path file = directory.resolve(HISTORY_NAME);
    return Files.notExists(file)
        ? Optional.empty()
        // A history's id has the syntax of an epoch.
        : Optional.of(TomlTable.read(file).getValue("history", Values::parseEpoch));
  }

  void writeHistory(String history) throws IOException {
    AtomicFiles.writeText(
        directory.resolve(HISTORY_NAME), "history = \"" + history + "\"\n", AtomicFiles.PUBLIC);
  }

  void deleteHistory() throws IOException {
    Files.deleteIfExists(directory.resolve(HISTORY_NAME));
  }

  CertificateAuthority readNodeAuthority() {
    return CertificateAuthority.read(directory.resolve(NODE_AUTHORITY_NAME));
  }

  CertificateAuthority readRaftAuthority() {
    return CertificateAuthority.read(directory.resolve(RAFT_AUTHORITY_NAME));
  }
}
