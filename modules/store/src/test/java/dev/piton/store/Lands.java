package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;

/** Shorthands for the tests of a store. */
final class Lands {
  static final Caller ADMIN = InMemoryRepository.ADMIN;

  private Lands() {}

  static Change createChange(ChangesetId base, FileEdit... files) {
    return Change.of(base, InMemoryRepository.AUTHOR, "message", List.of(files));
  }

  static LandRequest createRequest(Change change) {
    return new LandRequest.OfChange(UUID.randomUUID().toString(), change);
  }

  static LandRequest createRequest(ChangesetId base, FileEdit... files) {
    return createRequest(createChange(base, files));
  }

  static LandResult landOnBase(Repository repository, ChangesetId base, FileEdit... files) {
    return repository.land(ADMIN, createRequest(base, files));
  }

  static ChangesetId landOnTip(Repository repository, FileEdit... files) {
    return ((LandResult.Landed) landOnBase(repository, repository.readMain().changeset(), files))
        .changeset();
  }

  static LandResult landDraft(Repository repository, ChangesetId draft) {
    return repository.land(ADMIN, new LandRequest.OfDraft(UUID.randomUUID().toString(), draft));
  }

  static CompletableFuture<LandResult> startLand(Repository repository, LandRequest request) {
    return CompletableFuture.supplyAsync(
        () -> repository.land(ADMIN, request), Thread::startVirtualThread);
  }

  static FileEdit writeFile(
      String path, String text, @Nullable FileMode mode, @Nullable String copyFrom) {
    return new FileEdit.Write(
        RepositoryPath.of(path),
        new FileEdit.Inline(text.getBytes(UTF_8)),
        mode,
        copyFrom == null ? null : RepositoryPath.of(copyFrom));
  }

  static FileEdit writeUpload(String path, BlobId blob) {
    return new FileEdit.Write(RepositoryPath.of(path), new FileEdit.Uploaded(blob), null, null);
  }

  static BlobId uploadBlob(Repository repository, byte[] content) {
    return repository
        .putBlob(ADMIN, new BlobId(Digest.compute(content)), new ByteArrayInputStream(content))
        .id();
  }

  static int collectUploads(Store leader, Instant cutoff) {
    return ((ReplicatedStore) leader).getUploadCollector().collectUploads(cutoff);
  }

  /** Returns a time after that of every earlier upload, and not after that of any later one. */
  static Instant advanceClock() {
    long startMillis = System.currentTimeMillis();
    waitUntil(() -> System.currentTimeMillis() > startMillis);
    return Instant.ofEpochMilli(startMillis + 1);
  }

  static List<RepositoryPath> toPaths(String... paths) {
    return Stream.of(paths).map(RepositoryPath::of).toList();
  }

  static LandResult createConflict(String... paths) {
    return new LandResult.Conflict(toPaths(paths));
  }

  static List<FileChange> readFiles(Repository repository, ChangesetId id) {
    List<FileChange> files = new ArrayList<>();
    repository
        .readChangeset(id)
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(files::add);
    return files;
  }

  /** Returns the paths at which the tree of a changeset differs from that of its parent. */
  static List<RepositoryPath> diffWithParent(Repository repository, ChangesetId id) {
    Changeset changeset = repository.readChangeset(id);
    TreeId parentRoot = repository.readChangeset(requireNonNull(changeset.parent())).root();
    List<RepositoryPath> paths = new ArrayList<>();
    TreeDiff.visitDifferences(
        repository,
        parentRoot,
        changeset.root(),
        PathSelection.ALL,
        null,
        difference -> paths.add(difference.path()));
    return paths;
  }

  static TreeValue.File readFileAtMain(Repository repository, String path) {
    return (TreeValue.File)
        requireNonNull(repository.findValue(repository.readMain().root(), RepositoryPath.of(path)));
  }

  static void assertFailsWith(ErrorCode code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            PitonException.class,
            error -> assertThat(error.getCode()).as(error.getMessage()).isEqualTo(code));
  }
}
