package dev.piton.sim.run;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blame;
import dev.piton.api.FileContent;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.ContentDigest.Mode;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.workspace.checkout.Download;
import dev.piton.workspace.checkout.FileSink;
import dev.piton.workspace.state.Base;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads in this process, through the code of {@code piton checkout}. A job receives,
 * decompresses and verifies every file, and hashes it for the history instead of writing it; all of
 * that is timed.
 */
public final class SdkReadExecutor implements ReadExecutor {
  @Override
  public Inspection runRead(
      SimulatedHost host,
      Repository repository,
      TraceEvent.Read read,
      @Nullable ChangesetId pinned) {
    if (read.plan() != null && read.plan().via().isGit()) {
      throw new IllegalArgumentException("a Git job needs --jobs process or container");
    }
    List<RepositoryPath> paths = read.paths().stream().map(RepositoryPath::of).toList();
    if (read.operation().selectsPaths()) {
      HashingSink sink = new HashingSink();
      Base base =
          Download.downloadFiles(
              repository, pinned == null ? Revision.main() : new Revision.Id(pinned), paths, sink);
      return () ->
          sink.toResponse(
              read.plan() == null ? null : read.plan().findSample(),
              base.sequence() == null
                  ? null
                  : new Position(base.sequence(), base.changeset().toString()));
    }
    RepositoryPath path = paths.getFirst();
    boolean isBlame = read.operation() == Operation.BLAME;
    MainRequest request = isBlame ? MainRequest.ofBlame(path) : MainRequest.ofFile(path);
    Tip tip = pinned == null ? repository.readMain(request).tip() : null;
    ChangesetId changeset = tip == null ? requireNonNull(pinned) : tip.changeset();
    Position position = tip == null ? null : new Position(tip.sequence(), changeset.toString());
    if (isBlame) {
      Blame blame = repository.readBlame(changeset, path);
      return () ->
          new Response(
              position,
              0,
              0,
              0,
              blame.ranges().stream()
                  .flatMapToLong(range ->
                      LongStream.of(
                          range.lineCount(), requireNonNull(range.origin().point().sequence())))
                  .toArray());
    }
    HashedFile file = readFile(repository, changeset, path);
    return () -> new Response(position, file.finishHash(), 1, file.sizeBytes, null);
  }

  private static HashedFile readFile(
      Repository repository, ChangesetId changeset, RepositoryPath path) {
    List<HashedFile> files = new ArrayList<>(1);
    FileContent.visitFile(
        repository,
        changeset,
        path,
        file -> files.add(new HashedFile(file)),
        content -> files.getFirst().appendBytes(content));
    return files.getFirst();
  }

  private static final class HashedFile {
    private final Mode mode;
    private final MessageDigest content;
    private long sizeBytes;

    HashedFile(TreeValue.File file) {
      mode = Mode.valueOf(file.mode().name());
      content = ContentDigest.startBlobDigest(file.sizeBytes());
    }

    void appendBytes(byte[] bytes) {
      content.update(bytes);
      sizeBytes += bytes.length;
    }

    long finishHash() {
      return ContentDigest.truncateId(content.digest());
    }
  }

  /** Hashes the bytes that a checkout would write. */
  private static final class HashingSink implements FileSink {
    private final Map<RepositoryPath, HashedFile> files = new HashMap<>();
    private @Nullable HashedFile current;

    @Override
    public void beginFile(RepositoryPath path, TreeValue value) {
      if (value instanceof TreeValue.File file) {
        current = new HashedFile(file);
        files.put(path, current);
      }
    }

    @Override
    public void appendContent(StoredObject content) {
      requireNonNull(current).appendBytes(content.decode());
    }

    @Override
    public void flush() {}

    @Override
    public void applyDifferences(List<TreeDiff.Difference> differences) {
      differences.forEach(difference -> files.remove(difference.path()));
    }

    @Override
    public void clear() {
      files.clear();
    }

    Response toResponse(@Nullable Integer sample, @Nullable Position position) {
      ContentDigest digest = new ContentDigest();
      files.forEach((path, file) -> {
        if (sample == null || ContentDigest.isInSample(path.toString(), sample)) {
          digest.addFile(path.toString(), file.mode, file.finishHash(), file.sizeBytes);
        } else {
          digest.addName(path.toString());
        }
      });
      return new Response(
          position, digest.getSum(), digest.getFileCount(), digest.getSizeBytes(), null);
    }
  }
}
