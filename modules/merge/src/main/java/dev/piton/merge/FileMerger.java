package dev.piton.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.read.Interruptions;
import dev.piton.query.text.ComparisonMemory;
import dev.piton.query.text.Lines;
import dev.piton.query.text.TextMerge;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the mode and the content of files that both sides have. Not thread-safe. */
final class FileMerger {
  private final MergeContent content;
  private final Function<RepositoryPath, MergeAttributes.Driver> drivers;
  private final Function<BlobRef, byte[]> reader;

  FileMerger(
      MergeContent content,
      Function<RepositoryPath, MergeAttributes.Driver> drivers,
      List<FileMerge> order) {
    this.content = content;
    this.drivers = drivers;
    reader = content.openReader(order.stream().flatMap(FileMerge::getComparedValues));
  }

  /** {@code merge} has a file on their side. */
  MergedFile mergeFile(FileMerge merge) {
    TreeValue base = merge.base();
    TreeValue theirs = requireNonNull(merge.theirs());
    if (FileMerge.isSame(merge.ours(), theirs) || FileMerge.isSame(base, theirs)) {
      return new MergedFile(merge, merge.ours(), null);
    }
    if (FileMerge.isSame(base, merge.ours())) {
      return new MergedFile(merge, theirs, null);
    }
    if (merge.ours() instanceof TreeValue.File ourFile
        && theirs instanceof TreeValue.File theirFile
        && isRegular(ourFile)
        && isRegular(theirFile)
        && (base == null || isRegular(base))) {
      try (var _ = ComparisonMemory.reserveForContent(sumComparedBytes(merge))) {
        return mergeRegularFile(merge, (TreeValue.File) base, ourFile, theirFile);
      }
    }
    boolean isSameType = requireNonNull(merge.ours()).mode() == theirs.mode();
    return new MergedFile(
        merge,
        theirs,
        base == null
            ? ConflictReason.ADD_ADD
            : isSameType ? ConflictReason.CONTENT : ConflictReason.MODE);
  }

  private static long sumComparedBytes(FileMerge merge) {
    return merge
        .getComparedValues()
        .mapToLong(value -> value instanceof TreeValue.File file ? file.sizeBytes() : 0)
        .filter(sizeBytes -> sizeBytes <= Limits.MAX_BLAME_BYTES)
        .sum();
  }

  private static boolean isRegular(TreeValue value) {
    return value.mode() == FileMode.FILE || value.mode() == FileMode.EXECUTABLE;
  }

  private static FileMode mergeMode(@Nullable TreeValue base, TreeValue ours, TreeValue theirs) {
    return base != null && base.mode() == theirs.mode() ? ours.mode() : theirs.mode();
  }

  private MergedFile mergeRegularFile(
      FileMerge merge, TreeValue.@Nullable File base, TreeValue.File ours, TreeValue.File theirs) {
    // There are two regular modes, so they conflict only between two additions.
    FileMode mode = mergeMode(base, ours, theirs);
    ConflictReason modeConflict =
        base == null && ours.mode() != theirs.mode() ? ConflictReason.ADD_ADD : null;
    if (!merge.hasDivergentContent()) {
      boolean isOurs = base != null && base.blob().id().equals(theirs.blob().id());
      return new MergedFile(
          merge, new TreeValue.File(mode, (isOurs ? ours : theirs).blob()), modeConflict);
    }
    MergedFile binaryConflict =
        new MergedFile(
            merge,
            new TreeValue.File(mode, theirs.blob()),
            base == null ? ConflictReason.ADD_ADD : ConflictReason.BINARY);
    MergeAttributes.Driver driver = drivers.apply(merge.path());
    if (driver == MergeAttributes.Driver.BINARY
        || Stream.of(base, ours, theirs)
            .anyMatch(file -> file != null && file.sizeBytes() > Limits.MAX_BLAME_BYTES)) {
      return binaryConflict;
    }
    Interruptions.yieldOrCancel("a merge");
    byte[] baseText = base == null ? new byte[0] : reader.apply(base.blob());
    byte[] ourText = reader.apply(ours.blob());
    byte[] theirText = reader.apply(theirs.blob());
    if (!Stream.of(baseText, ourText, theirText).allMatch(Lines::isDiffable)) {
      return binaryConflict;
    }
    ConflictReason conflict = modeConflict;
    byte[] text =
        driver == MergeAttributes.Driver.UNION
            ? TextMerge.mergeUnion(baseText, ourText, theirText)
            : base == null ? null : TextMerge.mergeText(baseText, ourText, theirText);
    if (text == null) {
      conflict = base == null ? ConflictReason.ADD_ADD : ConflictReason.CONTENT;
      text = ConflictMarkers.mergeWithMarkers(baseText, theirText, ourText);
    }
    BlobRef blob = content.storeMerge(requireNonNull(text), merge, conflict != null);
    return new MergedFile(merge, new TreeValue.File(mode, blob), conflict);
  }
}
