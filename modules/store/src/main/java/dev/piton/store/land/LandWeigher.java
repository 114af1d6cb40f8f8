package dev.piton.store.land;

import dev.piton.api.LandRequest;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobRef;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.store.storage.ObjectTable;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;

/**
 * Computes the {@link ChangeSize#getWeight weight} of a land before its admission, in bounded
 * memory. Thread-safe.
 */
final class LandWeigher {
  /** Longer guards are not parsed: they make a land large. */
  private static final int MAX_PARSED_GUARD_BYTES = 256 << 10;

  private static final int MAX_READER_COUNT = 16;

  private final ObjectTable objects;

  /** Each reader holds one page of a file list, or the guards of one draft. */
  private final Semaphore readers = new Semaphore(MAX_READER_COUNT, true);

  LandWeigher(ObjectTable objects) {
    this.objects = objects;
  }

  /** Returns 0 if {@code request} names a draft that this replica lacks. */
  long computeWeight(LandRequest request) {
    return switch (request) {
      case LandRequest.OnBranch land -> computeWeight(land.request());
      case LandRequest.OfChange land ->
          measureWithinLimits(() -> ChangeSize.measureChange(land.change()), 1);
      case LandRequest.OfDraft land -> weighStack(land);
      case LandRequest.OfImport land ->
          land.commits().stream().mapToLong(commit -> commit.files().getFileCount()).sum();
    };
  }

  private long weighStack(LandRequest.OfDraft request) {
    DraftStack stack;
    try {
      stack = DraftStack.readStack(objects::readChangeset, request.draft());
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return 0;
      }
      if (e.getCode() == ErrorCode.UNAVAILABLE
          && RequestContext.getCurrent().getDeadline().isExpired()) {
        throw PitonException.overloaded("the land waited for a processor until its deadline");
      }
      throw e;
    }
    long weight = stack.countFiles();
    if (!Admission.isLarge(weight)) {
      weight = weighPaths(stack, request.requireUnchanged());
    }
    // The exact weight of a large stack is unknown, so it gets the timeout of the deepest one.
    return Admission.isLarge(weight) ? Math.max(weight, Limits.MAX_CHANGE_DIRECTORY_COUNT) : weight;
  }

  private long weighPaths(DraftStack stack, List<RepositoryPath> landerPaths) {
    // A guard has at least one character and a separator.
    long maxGuardCount =
        stack.drafts().stream().mapToLong(draft -> getUnparsedGuardBytes(draft) / 2).sum();
    return Math.min(maxGuardCount, Limits.MAX_CHANGE_FILE_COUNT)
        + measureWithinLimits(() -> measureStack(stack, landerPaths), Limits.MAX_CHANGE_FILE_COUNT);
  }

  /**
   * The preparation reports an exceeded limit, after it has looked for an earlier land of the key.
   */
  private static long measureWithinLimits(Supplier<ChangeSize> measurement, long weightPastLimit) {
    try {
      return measurement.get().getWeight();
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.TOO_LARGE) {
        return weightPastLimit;
      }
      throw e;
    }
  }

  /** Stops once the stack is large: the rest of its paths would not change its admission. */
  private ChangeSize measureStack(DraftStack stack, List<RepositoryPath> landerPaths) {
    ChangeSize size = new ChangeSize().addPaths(landerPaths);
    for (Header draft : stack.drafts()) {
      if (Admission.isLarge(size.getWeight())) {
        break;
      }
      FileList files = draft.changeset().files();
      Text guards = draft.changeset().description().requireUnchanged();
      int permitCount = files.pages().isEmpty() && guards instanceof Text.Inline ? 0 : 1;
      if (permitCount > 0
          && !RequestContext.getCurrent().getDeadline().acquirePermits(readers, permitCount)) {
        throw PitonException.overloaded(
            "the store is reading the paths of " + MAX_READER_COUNT + " other drafts");
      }
      try {
        size.addPaths(() -> iteratePaths(files, size));
        if (getUnparsedGuardBytes(draft) == 0) {
          size.addPaths(Text.parsePaths(objects.readText(guards)));
        }
      } finally {
        readers.release(permitCount);
      }
    }
    return size;
  }

  private Iterator<RepositoryPath> iteratePaths(FileList files, ChangeSize size) {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(
                files.iterateFiles(objects::readObject), Spliterator.ORDERED),
            false)
        .takeWhile(_ -> !Admission.isLarge(size.getWeight()))
        .map(FileChange::path)
        .iterator();
  }

  private static long getUnparsedGuardBytes(Header draft) {
    return draft.changeset().description().requireUnchanged() instanceof Text.Stored(BlobRef blob)
            && blob.sizeBytes() > MAX_PARSED_GUARD_BYTES
        ? blob.sizeBytes()
        : 0;
  }
}
