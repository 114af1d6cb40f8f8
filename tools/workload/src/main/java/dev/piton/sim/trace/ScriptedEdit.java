package dev.piton.sim.trace;

import java.util.SplittableRandom;

/**
 * One file of a merge. The new content is a pure function of the old content and this record, so a
 * history need not hold any content.
 */
public record ScriptedEdit(String path, Action action, int size, long seed) {
  /** What happens to the file. */
  public enum Action {
    ADD,
    EDIT,
    DELETE
  }

  /**
   * Returns the content after an add or an edit.
   *
   * @param oldContent empty if the path holds no regular file, so an edit then acts as an add
   */
  public byte[] applyTo(byte[] oldContent) {
    SplittableRandom random = new SplittableRandom(seed * 0x9E3779B97F4A7C15L + path.hashCode());
    if (action == Action.ADD || oldContent.length == 0) {
      return createContent(random);
    }
    int start = random.nextInt(Math.max(1, oldContent.length - size + 1));
    start = Math.min(start, oldContent.length - 1);
    int end = Math.min(oldContent.length, start + Math.max(1, size));
    while (start > 0 && oldContent[start - 1] != '\n') {
      start--;
    }
    while (end < oldContent.length && oldContent[end - 1] != '\n') {
      end++;
    }
    // Matching the length of the removed lines keeps a file's size stable over many edits.
    byte[] replacement = SourceText.generate(random, Math.max(size, end - start));
    byte[] newContent = new byte[start + replacement.length + oldContent.length - end];
    System.arraycopy(oldContent, 0, newContent, 0, start);
    System.arraycopy(replacement, 0, newContent, start, replacement.length);
    System.arraycopy(
        oldContent, end, newContent, start + replacement.length, oldContent.length - end);
    return newContent;
  }

  private byte[] createContent(SplittableRandom random) {
    if (!path.endsWith(".bin")) {
      return SourceText.generate(random, size);
    }
    byte[] content = new byte[size];
    random.nextBytes(content);
    return content;
  }
}
