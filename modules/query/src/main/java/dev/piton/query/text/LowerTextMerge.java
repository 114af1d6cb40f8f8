package dev.piton.query.text;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.BitSet;

/** Carries the resolution of a stack's top draft down to a lower draft. */
public final class LowerTextMerge {
  private LowerTextMerge() {}

  /**
   * Returns the merge of {@code ours} and {@code lower} as {@code resolution}, which is a merge of
   * {@code ours} and {@code upper} from {@code upperBase}, decides it. It starts from our lines in
   * each conflict, and takes every hunk of the resolution except those that touch a later draft's
   * edit and no conflict. All arguments are {@link Lines#isDiffable}.
   */
  public static byte[] applyResolution(
      byte[] base, byte[] ours, byte[] lower, byte[] upperBase, byte[] upper, byte[] resolution) {
    // Both sets hold offsets in the merged text. Ranges include their end, so adjacent ones touch.
    BitSet conflictOffsets = new BitSet();
    BitSet upperOffsets = new BitSet();
    TextMerge.ConflictWriter writer =
        (ourText, _, _, output) -> {
          conflictOffsets.set(output.size(), output.size() + ourText.length + 1);
          output.writeBytes(ourText);
        };
    Lines merged = new Lines(requireNonNull(TextMerge.mergeContent(base, ours, lower, writer)));
    Lines upperMerged =
        new Lines(requireNonNull(TextMerge.mergePreferringTheirs(upperBase, ours, upper)));
    for (Edit edit : TextDiff.findEdits(merged, upperMerged, false)) {
      upperOffsets.set(merged.getOffset(edit.oldStart()), merged.getOffset(edit.oldEnd()) + 1);
    }
    Lines resolved = new Lines(resolution);
    ByteArrayOutputStream output = new ByteArrayOutputStream(resolution.length);
    int end = 0;
    for (Edit edit : TextDiff.findEdits(merged, resolved, false)) {
      int startOffset = merged.getOffset(edit.oldStart());
      int endOffset = merged.getOffset(edit.oldEnd()) + 1;
      if (!conflictOffsets.get(startOffset, endOffset).isEmpty()
          || upperOffsets.get(startOffset, endOffset).isEmpty()) {
        merged.copyLines(end, edit.oldStart(), output);
        resolved.copyLines(edit.newStart(), edit.newEnd(), output);
        end = edit.oldEnd();
      }
    }
    merged.copyLines(end, merged.getCount(), output);
    return output.toByteArray();
  }
}
