package dev.piton.consensus.storage;

import dev.piton.consensus.SnapshotVerifier;
import java.io.IOException;
import java.nio.file.Path;

/** An immutable snapshot directory, which holds {@code manifest} and {@code files/}. */
public final class StoredSnapshot {
  static final String MANIFEST_NAME = "manifest";

  /** The log cannot run without the position and the membership in the manifest. */
  static final String MANIFEST_COPY_NAME = "manifest-copy";

  static final String FILES_NAME = "files";

  final Path directory;
  final SnapshotManifest manifest;

  /** Guarded by the {@link SnapshotStore}, which holds one reference to its latest snapshot. */
  int referenceCount = 1;

  private boolean verified;

  StoredSnapshot(Path directory, SnapshotManifest manifest, boolean verified) {
    this.directory = directory;
    this.manifest = manifest;
    this.verified = verified;
  }

  static void writeManifest(Path directory, SnapshotManifest manifest) throws IOException {
    ChecksummedFile.write(directory.resolve(MANIFEST_COPY_NAME), manifest.encode());
    ChecksummedFile.write(directory.resolve(MANIFEST_NAME), manifest.encode());
  }

  public LogPosition getPosition() {
    return manifest.position();
  }

  public RaftConfiguration getMembership() {
    return manifest.membership();
  }

  /** A state machine that has applied this index needs nothing from the snapshot. */
  public long getLastDataIndex() {
    return manifest.lastDataIndex();
  }

  /** Returns the state machine's files, after checking them unless they were just written. */
  public Path getVerifiedFiles(SnapshotVerifier verifier) throws IOException {
    if (!verified) {
      for (SnapshotFile file : manifest.files()) {
        file.verifyContent(resolveFile(file), verifier);
      }
      verifyState(verifier);
      verified = true;
    }
    return directory.resolve(FILES_NAME);
  }

  void verifyState(SnapshotVerifier verifier) throws IOException {
    verifier.verifySnapshot(directory.resolve(FILES_NAME), getLastDataIndex());
  }

  Path resolveFile(SnapshotFile file) {
    return directory.resolve(FILES_NAME).resolve(file.name());
  }
}
