package dev.piton.query.patch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.query.read.Interruptions;
import dev.piton.query.read.TreeScanner;
import dev.piton.query.text.ComparisonMemory;
import dev.piton.query.text.ContentFingerprint;
import dev.piton.query.text.Lines;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes Git's patch format. Content that is not {@link Lines#isDiffable} becomes a binary patch,
 * which is streamed.
 */
public final class PatchWriter {
  private static final String ABSENT_ID = "0".repeat(40);
  private static final String ABSENT_NAME = "/dev/null";
  private static final int BUFFER_BYTES = 32 << 10;
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(1);
  private static final PatchFile EMPTY_FILE = PatchFile.of(FileMode.FILE, new byte[0]);

  /** One side with its Git blob id, and its content if that is diffable. */
  private static final class Side {
    private final PatchFile file;
    private final String gitId;
    private final byte @Nullable [] bytes;
    private final byte @Nullable [] text;

    Side(@Nullable PatchFile source) throws IOException {
      PatchFile content = source == null ? EMPTY_FILE : source;
      byte[] bytes = null;
      if (content.sizeBytes() <= Limits.MAX_BLAME_BYTES) {
        ByteArrayOutputStream buffer = new ByteArrayOutputStream((int) content.sizeBytes());
        content.content().copyTo(buffer);
        bytes = buffer.toByteArray();
      }
      this.bytes = bytes;
      file = bytes == null ? content : PatchFile.of(content.mode(), bytes);
      text = bytes != null && Lines.isDiffable(bytes) ? bytes : null;
      gitId = source == null ? ABSENT_ID : computeGitId(file);
    }
  }

  private PatchWriter() {}

  /** Writes every difference that {@code scanner} yields. */
  public static void writePatch(
      Repository repository,
      TreeScanner scanner,
      DiffRenames renames,
      int contextLineCount,
      OutputStream output)
      throws IOException {
    BufferedOutputStream buffered = new BufferedOutputStream(output, BUFFER_BYTES);
    Deadline nextFlush = Deadline.after(FLUSH_INTERVAL);
    for (List<Difference> batch = scanner.readDifferences(TreeScanner.BATCH_COUNT);
        !batch.isEmpty();
        batch = scanner.readDifferences(TreeScanner.BATCH_COUNT)) {
      List<FilePair> files = renames.pairFiles(batch);
      LongSummaryStatistics sizes =
          files.stream()
              .mapToLong(file -> getSizeBytes(file.oldValue()) + getSizeBytes(file.newValue()))
              .summaryStatistics();
      // A pair is decoded before its comparison has any memory, and a small one never gets any.
      BlobPrefetcher.reserveBatchMemory(
          sizes,
          renames.getHeldBytes() + Math.min(4 * sizes.getMax(), 2L * Limits.MAX_OBJECT_BYTES));
      BlobPrefetcher blobs =
          BlobPrefetcher.ofReservedMemory(
              repository,
              files.stream()
                  .filter(file -> !Objects.equals(file.oldValue(), file.newValue()))
                  .flatMap(file -> Stream.of(file.oldValue(), file.newValue())));
      for (FilePair file : files) {
        if (nextFlush.isExpired()) {
          buffered.flush();
          nextFlush = Deadline.after(FLUSH_INTERVAL);
        }
        Interruptions.yieldOrCancel("a patch");
        if (Objects.equals(file.oldValue(), file.newValue())) {
          // A file that only moved needs no content.
          writeDiffLine(file.oldPath(), file.path(), buffered);
          writeRenameLines(file.oldPath(), file.path(), 100, buffered);
          continue;
        }
        writeFile(
            file.oldPath(),
            readFile(repository, blobs, file.oldValue()),
            file.path(),
            readFile(repository, blobs, file.newValue()),
            contextLineCount,
            buffered);
      }
    }
    buffered.flush();
  }

  private static long getSizeBytes(@Nullable TreeValue value) {
    return value == null ? 0 : value.sizeBytes();
  }

  private static @Nullable PatchFile readFile(
      Repository repository, BlobPrefetcher blobs, @Nullable TreeValue value) {
    return value instanceof TreeValue.File file && file.blob().manifest() == null
        ? PatchFile.of(file.mode(), blobs.readBytes(file.blob()))
        : PatchFile.of(repository, value);
  }

  /**
   * Writes one file's change, in many small writes. A null side is absent, and paths that differ
   * are a rename.
   */
  public static void writeFile(
      RepositoryPath oldPath,
      @Nullable PatchFile oldFile,
      RepositoryPath path,
      @Nullable PatchFile newFile,
      int contextLineCount,
      OutputStream output)
      throws IOException {
    if (oldFile != null
        && newFile != null
        && oldFile.mode() != newFile.mode()
        && !(isRegular(oldFile) && isRegular(newFile))) {
      // The format has no change of type.
      writeFile(oldPath, oldFile, oldPath, null, contextLineCount, output);
      writeFile(path, null, path, newFile, contextLineCount, output);
      return;
    }
    try (var _ =
        ComparisonMemory.reserveForContent(getHeldBytes(oldFile) + getHeldBytes(newFile))) {
      writeComparison(oldPath, oldFile, path, newFile, contextLineCount, output);
      if (getHeldBytes(newFile) + getHeldBytes(oldFile) > Limits.MAX_OBJECT_BYTES) {
        output.flush(); // A parser of the patch holds its last line until the newline arrives.
      }
    }
  }

  private static long getHeldBytes(@Nullable PatchFile file) {
    return file == null || file.sizeBytes() > Limits.MAX_BLAME_BYTES ? 0 : file.sizeBytes();
  }

  private static void writeComparison(
      RepositoryPath oldPath,
      @Nullable PatchFile oldFile,
      RepositoryPath path,
      @Nullable PatchFile newFile,
      int contextLineCount,
      OutputStream output)
      throws IOException {
    Side oldSide = new Side(oldFile);
    Side newSide = new Side(newFile);
    String oldName = quoteName("a/" + oldPath);
    String newName = quoteName("b/" + path);
    boolean isModeKept = oldFile != null && newFile != null && oldFile.mode() == newFile.mode();
    boolean isContentKept = oldSide.gitId.equals(newSide.gitId);
    boolean isRename = !oldPath.equals(path);
    if (!isRename && isContentKept && (isModeKept || oldFile == null)) {
      return;
    }
    writeDiffLine(oldPath, path, output);
    if (oldFile == null) {
      writeLine("new file mode " + formatMode(newSide.file), output);
    } else if (newFile == null) {
      writeLine("deleted file mode " + formatMode(oldFile), output);
    } else if (!isModeKept) {
      writeLine("old mode " + formatMode(oldFile) + "\nnew mode " + formatMode(newFile), output);
    }
    if (isRename) {
      writeRenameLines(
          oldPath, path, isContentKept ? 100 : measureSimilarity(oldSide, newSide), output);
    }
    if (isContentKept) {
      return;
    }
    writeLine(
        "index "
            + oldSide.gitId
            + ".."
            + newSide.gitId
            + (isModeKept ? " " + formatMode(newSide.file) : ""),
        output);
    if (oldSide.text == null || newSide.text == null) {
      writeLine("GIT binary patch", output);
      BinaryHunkWriter.writeHunk(newSide.file, output);
      BinaryHunkWriter.writeHunk(oldSide.file, output);
    } else if (oldSide.text.length + newSide.text.length > 0) {
      writeLine("--- " + (oldFile == null ? ABSENT_NAME : terminateName(oldName)), output);
      writeLine("+++ " + (newFile == null ? ABSENT_NAME : terminateName(newName)), output);
      new TextHunkWriter(oldSide.text, newSide.text, contextLineCount, output).writeHunks();
    }
  }

  private static void writeDiffLine(
      RepositoryPath oldPath, RepositoryPath path, OutputStream output) throws IOException {
    writeLine("diff --git " + quoteName("a/" + oldPath) + " " + quoteName("b/" + path), output);
  }

  private static void writeRenameLines(
      RepositoryPath oldPath, RepositoryPath path, int similarityPercent, OutputStream output)
      throws IOException {
    writeLine("similarity index " + similarityPercent + "%", output);
    writeLine("rename from " + quoteName(oldPath.toString()), output);
    writeLine("rename to " + quoteName(path.toString()), output);
  }

  /** Returns a percentage below 100, for sides that differ. */
  private static int measureSimilarity(Side oldSide, Side newSide) {
    if (oldSide.bytes == null || newSide.bytes == null) {
      return 0;
    }
    double similarity =
        new ContentFingerprint(oldSide.bytes)
            .measureSimilarity(new ContentFingerprint(newSide.bytes));
    return Math.min((int) (100 * similarity), 99);
  }

  private static boolean isRegular(PatchFile file) {
    return file.mode() == FileMode.FILE || file.mode() == FileMode.EXECUTABLE;
  }

  private static String formatMode(PatchFile file) {
    return switch (file.mode()) {
      case FILE -> "100644";
      case EXECUTABLE -> "100755";
      case SYMLINK -> "120000";
      case SUBMODULE -> "160000";
      case DIRECTORY ->
          throw new IllegalArgumentException("mode=directory cannot be part of a patch");
    };
  }

  /** Git applies a binary patch only with the full ids of both sides. */
  private static String computeGitId(PatchFile file) throws IOException {
    if (file.mode() == FileMode.SUBMODULE) {
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      file.content().copyTo(line);
      String text = line.toString(UTF_8).strip();
      return text.substring(text.lastIndexOf(' ') + 1);
    }
    try {
      MessageDigest hasher = MessageDigest.getInstance("SHA-1");
      hasher.update(("blob " + file.sizeBytes() + "\0").getBytes(UTF_8));
      file.content()
          .copyTo(
              new DigestOutputStream(OutputStream.nullOutputStream(), hasher) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                  Interruptions.yieldOrCancel("a patch");
                  super.write(bytes, offset, length);
                }
              });
      return HexFormat.of().formatHex(hasher.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the runtime has no SHA-1", e);
    }
  }

  /**
   * Quotes as a C string if the name has a quote, a backslash or a byte outside printable ASCII, or
   * a directory that ends with a space, where Git would split the two names.
   */
  private static String quoteName(String name) {
    StringBuilder escaped = new StringBuilder();
    for (byte value : name.getBytes(UTF_8)) {
      int shortIndex = "\"\\\t\n\r".indexOf(value);
      if (shortIndex >= 0) {
        escaped.append('\\').append("\"\\tnr".charAt(shortIndex));
      } else if (value < ' ' || value == 0x7f) {
        escaped.append("\\%03o".formatted(value & 0xff));
      } else {
        escaped.append((char) value);
      }
    }
    return name.contentEquals(escaped) && !name.contains(" /") ? name : "\"" + escaped + "\"";
  }

  /** A tab tells a parser where a name with spaces ends. */
  private static String terminateName(String name) {
    return name.indexOf(' ') >= 0 ? name + "\t" : name;
  }

  private static void writeLine(String line, OutputStream output) throws IOException {
    output.write((line + "\n").getBytes(UTF_8));
  }
}
