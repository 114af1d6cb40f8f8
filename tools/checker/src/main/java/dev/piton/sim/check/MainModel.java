package dev.piton.sim.check;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.sim.check.ModelFile.Blob;
import dev.piton.sim.check.ModelFile.Edited;
import dev.piton.sim.check.ModelFile.Imported;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.ContentDigest.Mode;
import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.trace.ScriptedEdit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Main at every sequence, built only from the Git repository and the recorded merges.
 *
 * <p>It is the Git tree at an origin, the lowest sequence that any job named, plus a timeline for
 * each path touched since. Memory grows with the files that merges touched; a query is a binary
 * search. Content is recomputed from the edits on demand. Not thread-safe.
 */
final class MainModel {
  private static final long MAX_CACHED_CONTENT_BYTES = 256L << 20;
  private static final int MAX_CACHED_PATH_COUNT = 200_000;

  private final GitHistory git;
  private final NavigableMap<Long, Merge> landedMerges;
  private final long origin;
  private final long lastKnownSequence;
  private final Map<String, PathTimeline> timelines = new HashMap<>();
  private final Map<String, NavigableMap<Long, Optional<ModelFile>>> fileVersions = new HashMap<>();
  private final Map<String, Long> contentDigestByKey = new HashMap<>();
  private final Map<String, Long> sequenceByKey = new HashMap<>();
  private final Cache<String, PathTotals> originTotals =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_PATH_COUNT).build();
  private final Cache<Long, byte[]> contentByHash =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CONTENT_BYTES)
          .weigher((Long _, byte[] content) -> content.length + 100)
          .build();

  MainModel(GitHistory git, HistoryIndex index) {
    this.git = git;
    landedMerges = index.findLandedMerges(git.getCommitCount());
    lastKnownSequence = findLastKnownSequence(index);
    origin = Math.clamp(index.getLowestSequence(), 0, git.getCommitCount());
    for (long sequence = origin + 1; sequence <= git.getCommitCount(); sequence++) {
      for (String path : git.listChangedFiles(sequence)) {
        putFile(path, sequence, git.findFile(path, sequence));
      }
    }
    landedMerges.forEach(this::applyMerge);
  }

  private long findLastKnownSequence(HistoryIndex index) {
    long sequence = git.getCommitCount();
    while (landedMerges.containsKey(sequence + 1)) {
      sequence++;
    }
    Audit audit = index.getLastAudit();
    boolean isComplete =
        audit != null
            && audit.tipSequence() <= sequence
            && landedMerges.higherKey(sequence) == null
            && index.findFirstUndecidedMicros().isEmpty();
    return isComplete ? Long.MAX_VALUE : sequence;
  }

  /**
   * Returns false if main at {@code sequence} may include a merge that the model lacks: its history
   * is missing, or its outcome is undecided because main was not read back. A difference from the
   * model then proves nothing.
   */
  boolean isKnown(long sequence) {
    return sequence <= lastKnownSequence;
  }

  private void applyMerge(long sequence, Merge merge) {
    long base = Math.min(merge.baseSequence(), sequence - 1);
    long contentDigest = 0;
    for (ScriptedEdit edit : merge.files()) {
      Blob after = applyEdit(edit, base);
      contentDigest += after == null ? 0 : after.contentHash();
      if (after == null || !after.hasSameState(findFile(edit.path(), base))) {
        putFile(edit.path(), sequence, after);
      }
    }
    contentDigestByKey.put(merge.key(), contentDigest);
    sequenceByKey.put(merge.key(), sequence);
  }

  private void putFile(String path, long sequence, @Nullable ModelFile version) {
    PathTotals difference =
        ModelFile.summarize(path, version)
            .minus(ModelFile.summarize(path, findFile(path, sequence)));
    fileVersions
        .computeIfAbsent(path, _ -> new TreeMap<>())
        .put(sequence, Optional.ofNullable(version));
    timelines.computeIfAbsent(path, _ -> new PathTimeline()).addTouch(sequence, difference);
    for (String ancestor : PathRules.listAncestors(path)) {
      timelines.computeIfAbsent(ancestor, _ -> new PathTimeline()).addTouch(sequence, difference);
    }
  }

  /** Returns the file that {@code edit} makes of the one at {@code base}; null for a deletion. */
  @Nullable Blob applyEdit(ScriptedEdit edit, long base) {
    if (edit.action() == ScriptedEdit.Action.DELETE) {
      return null;
    }
    Blob before = findRegularFile(edit.path(), base);
    byte[] content =
        edit.applyTo(
            before != null && edit.action() == ScriptedEdit.Action.EDIT
                ? readContent(before)
                : new byte[0]);
    long contentHash = ContentDigest.hashContent(content);
    contentByHash.put(contentHash, content);
    return new Edited(before == null ? Mode.FILE : before.mode(), contentHash, edit, base);
  }

  long getOrigin() {
    return origin;
  }

  /** Returns the files that a changeset after the origin touched. */
  Set<String> getTouchedFiles() {
    return fileVersions.keySet();
  }

  /** Returns the ascending sequences that touched one of {@link #getTouchedFiles}. */
  Set<Long> getFileTouches(String file) {
    return Objects.requireNonNull(fileVersions.get(file)).keySet();
  }

  long getImportedCount() {
    return git.getCommitCount();
  }

  NavigableMap<Long, Merge> getLandedMerges() {
    return landedMerges;
  }

  /** Returns where the merge or draft with {@code key} landed; null if it did not. */
  @Nullable Long findSequence(String key) {
    return sequenceByKey.get(key);
  }

  /** Returns the sum of the content hashes that a merge must have sent; null unless it landed. */
  @Nullable Long findContentDigest(Merge merge) {
    return contentDigestByKey.get(merge.key());
  }

  @Nullable ModelFile findFile(String path, long sequence) {
    NavigableMap<Long, Optional<ModelFile>> versions = fileVersions.get(path);
    Map.Entry<Long, Optional<ModelFile>> version =
        versions == null ? null : versions.floorEntry(sequence);
    return version == null
        ? git.findFile(path, Math.min(sequence, origin))
        : version.getValue().orElse(null);
  }

  private @Nullable Blob findRegularFile(String path, long sequence) {
    return findFile(path, sequence) instanceof Blob blob && blob.mode() != Mode.SYMLINK
        ? blob
        : null;
  }

  /** Returns the totals of everything at or under {@code path}. */
  PathTotals summarize(String path, long sequence) {
    if (sequence < origin) {
      return git.summarize(path, sequence);
    }
    PathTotals atOrigin = originTotals.get(path, _ -> git.summarize(path, origin));
    PathTimeline timeline = timelines.get(path);
    return timeline == null ? atOrigin : atOrigin.plus(timeline.getDifference(sequence));
  }

  /** Returns the first sequence after {@code sequence} that touched anything at or under path. */
  long findNextTouch(String path, long sequence) {
    PathTimeline timeline = timelines.get(path);
    return timeline == null ? Long.MAX_VALUE : timeline.findNextTouch(sequence);
  }

  /**
   * Returns the first sequence after {@code base} that conflicts with a change to {@code path}: it
   * touched the path, anything under it, or a file at one of its ancestors.
   */
  long findFirstConflict(String path, long base) {
    long first = findNextTouch(path, base);
    for (String ancestor : PathRules.listAncestors(path)) {
      NavigableMap<Long, Optional<ModelFile>> versions = fileVersions.get(ancestor);
      Long touch = versions == null ? null : versions.higherKey(base);
      first = touch == null ? first : Math.min(first, touch);
    }
    return first;
  }

  /** Returns the content, which the caller must not modify. */
  byte[] readContent(Blob blob) {
    Deque<Edited> pending = new ArrayDeque<>();
    Blob source = blob;
    byte[] content = contentByHash.getIfPresent(blob.contentHash());
    while (content == null) {
      switch (source) {
        case null -> content = new byte[0];
        case Imported imported ->
            content = contentByHash.get(imported.contentHash(), _ -> git.readObject(imported.id()));
        case Edited edited -> {
          pending.push(edited);
          source =
              edited.edit().action() == ScriptedEdit.Action.ADD
                  ? null
                  : findRegularFile(edited.edit().path(), edited.sourceSequence());
          content = source == null ? null : contentByHash.getIfPresent(source.contentHash());
        }
      }
    }
    for (Edited edited : pending) {
      content = edited.edit().applyTo(content);
      contentByHash.put(edited.contentHash(), content);
    }
    return content;
  }
}
