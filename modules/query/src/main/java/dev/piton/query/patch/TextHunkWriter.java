package dev.piton.query.patch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.query.text.Edit;
import dev.piton.query.text.Lines;
import dev.piton.query.text.TextDiff;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes the hunks of a unified diff. */
final class TextHunkWriter {
  private static final byte[] NO_NEWLINE_MARKER =
      "\n\\ No newline at end of file\n".getBytes(UTF_8);

  private final Lines oldLines;
  private final Lines newLines;
  private final int contextLineCount;
  private final OutputStream output;

  TextHunkWriter(byte[] oldContent, byte[] newContent, int contextLineCount, OutputStream output) {
    this.contextLineCount = contextLineCount;
    oldLines = new Lines(oldContent);
    newLines = new Lines(newContent);
    this.output = output;
  }

  void writeHunks() throws IOException {
    List<Edit> edits = TextDiff.findEdits(oldLines, newLines);
    int startIndex = 0;
    for (int index = 1; index <= edits.size(); index++) {
      if (index == edits.size()
          || edits.get(index).oldStart() - edits.get(index - 1).oldEnd() > 2L * contextLineCount) {
        writeHunk(edits.subList(startIndex, index));
        startIndex = index;
      }
    }
  }

  private void writeHunk(List<Edit> edits) throws IOException {
    Edit first = edits.getFirst();
    Edit last = edits.getLast();
    int leadingCount = Math.min(contextLineCount, first.oldStart());
    int trailingCount = Math.min(contextLineCount, oldLines.getCount() - last.oldEnd());
    String oldRange = formatRange(first.oldStart() - leadingCount, last.oldEnd() + trailingCount);
    String newRange = formatRange(first.newStart() - leadingCount, last.newEnd() + trailingCount);
    output.write(("@@ -" + oldRange + " +" + newRange + " @@\n").getBytes(UTF_8));
    int oldIndex = first.oldStart() - leadingCount;
    for (Edit edit : edits) {
      writeLines(' ', oldLines, oldIndex, edit.oldStart());
      writeLines('-', oldLines, edit.oldStart(), edit.oldEnd());
      writeLines('+', newLines, edit.newStart(), edit.newEnd());
      oldIndex = edit.oldEnd();
    }
    writeLines(' ', oldLines, oldIndex, oldIndex + trailingCount);
  }

  /** An empty range is named by the line before it. */
  private static String formatRange(int start, int end) {
    return end == start
        ? start + ",0"
        : end == start + 1 ? Integer.toString(end) : (start + 1) + "," + (end - start);
  }

  private void writeLines(char prefix, Lines lines, int start, int end) throws IOException {
    for (int index = start; index < end; index++) {
      int endOffset = lines.getOffset(index + 1);
      output.write(prefix);
      output.write(lines.getContent(), lines.getOffset(index), endOffset - lines.getOffset(index));
      if (lines.getContent()[endOffset - 1] != '\n') {
        output.write(NO_NEWLINE_MARKER);
      }
    }
  }
}
