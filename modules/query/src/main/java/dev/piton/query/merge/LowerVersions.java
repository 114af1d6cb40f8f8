package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.TreeValue;
import dev.piton.query.merge.TrackedFile.Version;
import dev.piton.query.text.LowerTextMerge;
import dev.piton.query.text.TextMerge;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives a conflicting file's value in a draft below the top. */
final class LowerVersions {
  private final MergeContent content;
  private final boolean isBinary;
  private final @Nullable TreeValue base;
  private final @Nullable TreeValue ours;
  private final @Nullable TreeValue lower;
  private final @Nullable TreeValue upperBase;
  private final @Nullable TreeValue upper;

  /**
   * A side that lacks the file counts as leaving its content unchanged.
   *
   * @param file the file as of the top draft
   * @param state the file as of the lower draft
   */
  LowerVersions(MergeContent content, TrackedFile file, DraftMerge.DeferredState state) {
    this.content = content;
    isBinary = file.hasBinaryConflict;
    TreeValue theirs = Version.getValue(state.theirs());
    upperBase = file.ours == null ? theirs : Version.getValue(file.base);
    base = file.ours == null || state.base() == null ? upperBase : state.base().value();
    ours = file.ours == null ? theirs : file.ours.value();
    lower = theirs == null ? base : theirs;
    upper = file.theirs == null ? lower : file.theirs.value();
  }

  /** Returns {@code resolution} without the changes that only later drafts make. */
  TreeValue applyResolution(TreeValue resolution) {
    if (FileMerge.isSame(lower, upper) && FileMerge.isSame(base, upperBase)) {
      return resolution;
    }
    if (lower != null && FileMerge.isSame(base, ours) && FileMerge.isSame(resolution, upper)) {
      return lower;
    }
    BlobRef blob =
        mergeTexts(
            Arrays.asList(base, ours, lower, upperBase, upper, resolution),
            texts ->
                LowerTextMerge.applyResolution(
                    texts.get(0),
                    texts.get(1),
                    texts.get(2),
                    texts.get(3),
                    texts.get(4),
                    texts.get(5)));
    if (blob == null) {
      return resolution;
    }
    return new TreeValue.File(
        resolution.mode() == mergeMode(upperBase, upper)
            ? mergeMode(base, lower)
            : resolution.mode(),
        blob);
  }

  /** Returns the value of a file of our side that no resolution describes. */
  TreeValue mergePreferringOurs() {
    if (lower != null && FileMerge.isSame(base, ours)) {
      return lower;
    }
    BlobRef blob =
        mergeTexts(
            Arrays.asList(base, lower, ours),
            texts ->
                requireNonNull(
                    TextMerge.mergePreferringTheirs(texts.get(0), texts.get(1), texts.get(2))));
    return blob == null ? requireNonNull(ours) : new TreeValue.File(mergeMode(base, lower), blob);
  }

  /** Returns whether {@link #mergePreferringOurs} discards an edit of the lower draft. */
  boolean hasContentConflict() {
    return !FileMerge.isSame(base, ours)
        && !FileMerge.isSame(base, lower)
        && !FileMerge.isSame(ours, lower)
        && mergeTexts(
                Arrays.asList(base, ours, lower),
                texts -> TextMerge.mergeText(texts.get(0), texts.get(1), texts.get(2)))
            == null;
  }

  private FileMode mergeMode(@Nullable TreeValue mergeBase, @Nullable TreeValue theirs) {
    return FileMerger.mergeMode(mergeBase, requireNonNull(ours), requireNonNull(theirs));
  }

  private @Nullable BlobRef mergeTexts(
      List<@Nullable TreeValue> values, Function<List<byte[]>, byte @Nullable []> merger) {
    return isBinary ? null : FileMerger.mergeTexts(content, values, merger);
  }
}
