package dev.piton.cli.patch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.query.DiffPage;
import dev.piton.model.RepositoryPath;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.util.QuotedString;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes each file of a patch that is written to it. It holds one line at a time. Not
 * thread-safe.
 */
public final class PatchParser extends OutputStream {
  /**
   * One file. {@code status} is that of a {@link DiffPage.File}. {@code binarySizes} is empty for
   * text, and otherwise has the new and the old size.
   */
  public record File(
      RepositoryPath oldPath,
      RepositoryPath path,
      String status,
      long addedCount,
      long deletedCount,
      List<Long> binarySizes) {}

  /** Receives the changed lines of a file, and then the file. */
  public interface Listener {
    default void visitLine(boolean isAdded, byte[] text) {}

    void visitFile(File file);
  }

  /** The buffer of a longer line is dropped, since only its file's comparison covers it. */
  private static final int MAX_KEPT_LINE_BYTES = 16 << 10;

  private static final String FILE_HEADER = "diff --git ";

  private final Listener listener;
  private final Runnable progressListener;
  private ByteArrayOutputStream line = new ByteArrayOutputStream();
  private String names = "";
  private String status = DiffPage.File.MODIFIED;
  private @Nullable RepositoryPath renamedFrom;
  private @Nullable RepositoryPath renamedTo;
  private long addedCount;
  private long deletedCount;
  private List<Long> binarySizes = new ArrayList<>();
  private boolean isInHunks;

  public PatchParser(Listener listener, Runnable progressListener) {
    this.listener = listener;
    this.progressListener = progressListener;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    int start = offset;
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] == '\n') {
        line.write(bytes, start, index - start);
        parseLine(line.toByteArray());
        if (line.size() > MAX_KEPT_LINE_BYTES) {
          line = new ByteArrayOutputStream();
        }
        line.reset();
        start = index + 1;
      }
    }
    line.write(bytes, start, offset + length - start);
    progressListener.run();
  }

  private void parseLine(byte[] bytes) {
    int first = bytes.length == 0 ? ' ' : bytes[0];
    if (isInHunks && (first == '+' || first == '-')) {
      addedCount += first == '+' ? 1 : 0;
      deletedCount += first == '-' ? 1 : 0;
      listener.visitLine(first == '+', Arrays.copyOfRange(bytes, 1, bytes.length));
      return;
    }
    // A line of a binary hunk has no space, so none looks like a header.
    String text = first == ' ' ? "" : new String(bytes, UTF_8);
    if (text.startsWith(FILE_HEADER)) {
      // A change of type is two sections with one header.
      if (!text.substring(FILE_HEADER.length()).equals(names)) {
        finishFile();
      }
      names = text.substring(FILE_HEADER.length());
      isInHunks = false;
    } else if (text.startsWith("@@ ")) {
      isInHunks = true;
    } else if (text.startsWith("rename from ")) {
      renamedFrom =
          RepositoryPath.of(QuotedString.GIT_PATH.dequote(text.substring("rename from ".length())));
    } else if (text.startsWith("rename to ")) {
      renamedTo =
          RepositoryPath.of(QuotedString.GIT_PATH.dequote(text.substring("rename to ".length())));
    } else if (text.startsWith("deleted file ")) {
      status = DiffPage.File.DELETED;
    } else if (text.startsWith("new file ")) {
      status = status.equals(DiffPage.File.DELETED) ? DiffPage.File.MODIFIED : DiffPage.File.ADDED;
    } else if (text.startsWith("literal ")) {
      binarySizes.add(Long.parseLong(text.substring("literal ".length())));
    }
  }

  /** Also follows the end of the patch. */
  public void finishFile() {
    if (!names.isEmpty()) {
      // Without a rename, both names have one length.
      RepositoryPath path =
          renamedTo != null
              ? renamedTo
              : RepositoryPath.of(
                  QuotedString.GIT_PATH
                      .dequote(names.substring(0, names.length() / 2))
                      .substring("a/".length()));
      listener.visitFile(
          new File(
              requireNonNullElse(renamedFrom, path),
              path,
              renamedTo != null ? DiffPage.File.RENAMED : status,
              addedCount,
              deletedCount,
              binarySizes));
    }
    names = "";
    status = DiffPage.File.MODIFIED;
    renamedFrom = null;
    renamedTo = null;
    addedCount = 0;
    deletedCount = 0;
    binarySizes = new ArrayList<>();
  }
}
