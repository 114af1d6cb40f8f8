package dev.piton.remote.push;

import dev.piton.api.BlobUploads;
import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.git.CommitText;
import dev.piton.model.BlobId;
import dev.piton.model.BlobWriter;
import dev.piton.model.Digest;
import dev.piton.model.GitCommitId;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.TrailerBlock;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.push.PushedTreeDiff.Difference;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the commits of one push to changes, and uploads their blobs. Not thread-safe. */
final class StackConverter {
  /** So much content of a push travels with its changes, which saves the round of an upload. */
  private static final int MAX_INLINE_BYTES = 256 << 10;

  private static final int UPLOAD_BATCH_BYTES = 2 << 20;
  private static final int UPLOAD_OVERHEAD_BYTES = 100;
  private static final Pattern CHANGE_ID =
      Pattern.compile("Change-Id[ \t]*:\\s*(\\S+)\\s*", Pattern.CASE_INSENSITIVE);

  private final Repository repository;
  private final PushedStack stack;
  private final PushedObjects objects;
  private final PushedTreeDiff diff;
  private final PushedRenames renames;
  private final ReplayedSnapshots snapshots;
  private final Map<GitId, BlobId> uploadIds = new HashMap<>();
  private long inlineBytes;

  StackConverter(
      GitObjects gitObjects, ReceivedPack pack, PushedStack stack, ReplayedSnapshots snapshots) {
    this.snapshots = snapshots;
    this.repository = gitObjects.getRepository();
    this.stack = stack;
    this.objects = new PushedObjects(pack, gitObjects, stack.base());
    this.diff = new PushedTreeDiff(objects);
    this.renames = new PushedRenames(objects, pack.getInflatedBytes());
  }

  /** Writes nothing. {@code scopeCheck} throws for a path that the caller may not change. */
  List<ConvertedCommit> convertCommits(Consumer<RepositoryPath> scopeCheck) {
    List<ConvertedCommit> commits = new ArrayList<>();
    Set<String> changeIds = new HashSet<>();
    GitId parentTree = stack.base().tree() == null ? null : stack.base().tree().id();
    for (PushedStack.Commit commit : stack.commits()) {
      try {
        ConvertedCommit converted = convertCommit(commit, parentTree, scopeCheck);
        if (converted.changeId() != null && !changeIds.add(converted.changeId())) {
          throw PitonException.invalidRequest("a commit below it has the same Change-Id");
        }
        commits.add(converted);
      } catch (PitonException e) {
        throw new PitonException(e.getCode(), "commit " + commit.id() + ": " + e.getMessage(), e);
      }
      parentTree = commit.header().tree();
    }
    return commits;
  }

  /** Makes durable the blobs to which the converted commits refer by id. */
  void uploadBlobs(Caller caller) {
    RequestContext context = RequestContext.getCurrent();
    context.addParsedBytes(uploadIds.isEmpty() ? 0 : 2L * UPLOAD_BATCH_BYTES);
    List<StoredObject> batch = new ArrayList<>();
    long batchBytes = 0;
    for (Map.Entry<GitId, BlobId> upload : uploadIds.entrySet()) {
      context.restartDeadline();
      byte[] content = objects.getInlineContent(upload.getKey());
      if (content.length > Limits.MAX_OBJECT_BYTES) {
        BlobUploads.putBlob(
            repository, caller, upload.getValue(), () -> new ByteArrayInputStream(content));
        continue;
      }
      BlobWriter.writeBlob(content, batch::add);
      batchBytes += UPLOAD_OVERHEAD_BYTES + content.length;
      if (batchBytes >= UPLOAD_BATCH_BYTES) {
        repository.putObjects(caller, List.copyOf(batch));
        batch.clear();
        batchBytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      repository.putObjects(caller, batch);
    }
    context.restartDeadline();
  }

  private ConvertedCommit convertCommit(
      PushedStack.Commit commit, @Nullable GitId parentTree, Consumer<RepositoryPath> scopeCheck) {
    Limits.checkLimit("commit size_bytes", commit.content().length, 2L * Limits.MAX_MESSAGE_BYTES);
    RequestContext.getCurrent().addParsedBytes(4L * commit.content().length);
    CommitText text = CommitText.parse(commit.content());
    List<Difference> differences = diff.listDifferences(parentTree, commit.header().tree());
    if (differences.isEmpty()) {
      throw PitonException.invalidRequest("it changes no file; drop it with git rebase");
    }
    differences.sort(Comparator.comparing(Difference::path));
    for (Difference difference : differences) {
      scopeCheck.accept(difference.path());
      if (stack.base().paths().stream().noneMatch(difference.path()::isWithin)) {
        throw PushedTreeDiff.createError(difference.path(), "is outside the view");
      }
    }
    snapshots.checkCommit(
        commit,
        differences.stream().filter(each -> each.oldFile() == null).map(Difference::path).toList());
    objects.loadBlobs(
        differences.stream()
            .<GitId>mapMulti((difference, sink) -> {
              if (difference.newFile() != null && PushedObjects.hasBlob(difference.newFile())) {
                sink.accept(difference.newFile().id());
              }
            })
            .toList());
    Map<RepositoryPath, RepositoryPath> sources = renames.findSources(differences);
    // An amended or cherry-picked commit still names the changeset of its original.
    String message = ChangesetTrailer.removeTrailer(text.message());
    ConvertedCommit converted =
        new ConvertedCommit(
            commit.id(),
            findChangeId(message),
            text.author(),
            message,
            differences.stream().map(each -> convertFile(each, sources.get(each.path()))).toList());
    // Checks the limits of a change.
    converted.toChange(stack.base().changeset());
    return converted;
  }

  private FileEdit convertFile(Difference difference, @Nullable RepositoryPath source) {
    GitTreeEntry file = difference.newFile();
    return file == null
        ? new FileEdit.Delete(difference.path())
        : new FileEdit.Write(difference.path(), convertContent(file), file.mode(), source);
  }

  private FileEdit.Content convertContent(GitTreeEntry file) {
    if (!PushedObjects.hasBlob(file)) {
      return new FileEdit.Submodule(new GitCommitId(file.id().toString()));
    }
    if (objects.getBlob(file.id()) instanceof GitObject.Stored stored) {
      return new FileEdit.Uploaded(stored.content().id());
    }
    byte[] content = objects.getInlineContent(file.id());
    if (inlineBytes + content.length <= MAX_INLINE_BYTES) {
      inlineBytes += content.length;
      return new FileEdit.Inline(content);
    }
    return new FileEdit.Uploaded(
        uploadIds.computeIfAbsent(file.id(), _ -> new BlobId(Digest.compute(content))));
  }

  private static @Nullable String findChangeId(String message) {
    return TrailerBlock.find(message).trailers().reversed().stream()
        .map(CHANGE_ID::matcher)
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1))
        .findFirst()
        .orElse(null);
  }
}
