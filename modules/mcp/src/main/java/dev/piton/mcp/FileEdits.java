package dev.piton.mcp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Blobs;
import dev.piton.api.FileEdit;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.Utf8;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Turns the file arguments of one call into edits. Text that an agent has read must not damage the
 * file when it is written back, so text never becomes a symlink's target by accident, and U+FFFD
 * never replaces the bytes that it stood for. Not thread-safe.
 */
final class FileEdits {
  private static final String REPLACEMENT_CHARACTER = "\ufffd";
  private static final int PATH_BATCH_COUNT = 500;

  private final Repository repository;

  /** The files at each written path and copy source, in each changeset that has one. */
  private final Map<RepositoryPath, List<TreeValue.File>> existingFiles = new HashMap<>();

  /**
   * @param bases the changesets from which a written file can take its mode
   */
  FileEdits(Repository repository, List<ChangesetId> bases, List<Arguments> edits) {
    this.repository = repository;
    edits.stream()
        .filter(edit -> !edit.getFlag("delete"))
        .flatMap(edit -> Stream.of(edit.getPath(), getSourcePath(edit)))
        .distinct()
        .gather(Gatherers.windowFixed(PATH_BATCH_COUNT))
        .forEach(paths -> bases.forEach(base -> readExistingFiles(base, paths)));
  }

  private void readExistingFiles(ChangesetId base, List<RepositoryPath> paths) {
    PrefetchedTrees trees = PrefetchedTrees.fetchPaths(repository, base, paths);
    TreeId root = trees.readChangeset(base).root();
    for (RepositoryPath path : paths) {
      if (trees.findValue(root, path) instanceof TreeValue.File file) {
        existingFiles.computeIfAbsent(path, _ -> new ArrayList<>()).add(file);
      }
    }
  }

  /** Returns the path from which the content of {@code edit} derives. */
  static RepositoryPath getSourcePath(Arguments edit) {
    String source = edit.findText("copy_from");
    return source == null ? edit.getPath() : RepositoryPath.parseSelector(source);
  }

  /**
   * @param original supplies the text that {@code replace} edits
   */
  FileEdit parseEdit(Arguments edit, Supplier<BlobRef> original) {
    RepositoryPath path = edit.getPath();
    String content = edit.findText("content");
    List<Arguments> replacements = edit.getObjects("replace");
    if (Stream.of(content != null, edit.getFlag("delete"), !replacements.isEmpty())
            .filter(isSet -> isSet)
            .count()
        != 1) {
      throw createEditError(path, "needs exactly one of content, replace and delete");
    }
    if (edit.getFlag("delete")) {
      return new FileEdit.Delete(path);
    }
    RepositoryPath sourcePath = getSourcePath(edit);
    byte[] bytes =
        content != null
            ? encodeContent(path, content, listFiles(sourcePath))
            : replaceTexts(path, original.get(), replacements);
    FileMode mode =
        edit.findText("executable") == null
            ? null
            : edit.getFlag("executable") ? FileMode.EXECUTABLE : FileMode.FILE;
    if (mode == null && isSymlink(listFiles(path).isEmpty() ? sourcePath : path)) {
      boolean isTargetEdit =
          content == null
              && isSymlink(sourcePath)
              && new String(bytes, ISO_8859_1).indexOf('\n') < 0;
      if (!isTargetEdit) {
        throw createEditError(
            path,
            "would be a symlink with this text as its target. Edit the file that it points to,"
                + " change its target with replace, or set executable to make it a regular file");
      }
    }
    return new FileEdit.Write(
        path,
        new FileEdit.Inline(bytes),
        mode,
        edit.findText("copy_from") == null ? null : sourcePath);
  }

  private List<TreeValue.File> listFiles(RepositoryPath path) {
    return existingFiles.getOrDefault(path, List.of());
  }

  private boolean isSymlink(RepositoryPath path) {
    return listFiles(path).stream().anyMatch(file -> file.mode() == FileMode.SYMLINK);
  }

  /** The text may come from any file, so U+FFFD is accepted only where the source has it too. */
  private byte[] encodeContent(RepositoryPath path, String content, List<TreeValue.File> sources) {
    if (content.contains(REPLACEMENT_CHARACTER)) {
      List<byte[]> originals = sources.stream().map(file -> readBytes(file.blob())).toList();
      if (!originals.stream().allMatch(FileEdits::isUtf8)
          || originals.stream()
              .noneMatch(bytes -> new String(bytes, UTF_8).contains(REPLACEMENT_CHARACTER))) {
        throw createLossError(path);
      }
    }
    return encodeText(content);
  }

  static byte[] encodeText(String text) {
    Utf8.countBytes("text", text); // Rejects an unpaired surrogate.
    return text.getBytes(UTF_8);
  }

  private byte[] readBytes(BlobRef blob) {
    Limits.checkLimit("edited file size_bytes", blob.sizeBytes(), Limits.MAX_BLAME_BYTES);
    return Blobs.readBytes(repository, blob);
  }

  private static boolean isUtf8(byte[] bytes) {
    return Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8));
  }

  /** Works on bytes, so that the rest of a file in any encoding stays as it is. */
  private byte[] replaceTexts(RepositoryPath path, BlobRef blob, List<Arguments> replacements) {
    byte[] original = readBytes(blob);
    String bytes = new String(original, ISO_8859_1);
    for (Arguments replacement : replacements) {
      String oldText = replacement.getText("old");
      String newText = replacement.getText("new");
      if ((oldText + newText).contains(REPLACEMENT_CHARACTER) && !isUtf8(original)) {
        throw createLossError(path);
      }
      String oldBytes = new String(encodeText(oldText), ISO_8859_1);
      int index = bytes.indexOf(oldBytes);
      if (index < 0 || bytes.indexOf(oldBytes, index + 1) >= 0) {
        throw createEditError(
            path,
            (index >= 0 ? "has more than one " : "has no ")
                + PitonException.quoteValue(oldText)
                + (bytes.contains("\r\n") ? "; its lines end with CRLF" : ""));
      }
      bytes =
          bytes.substring(0, index)
              + new String(encodeText(newText), ISO_8859_1)
              + bytes.substring(index + oldBytes.length());
    }
    return bytes.getBytes(ISO_8859_1);
  }

  private static PitonException createLossError(RepositoryPath path) {
    return createEditError(
        path,
        "has U+FFFD in its edit, which results show in place of bytes that are not UTF-8."
            + " Use replace on the text around it, which keeps the other bytes."
            + " For a literal U+FFFD, propose the file without it, and add it with replace in a draft above");
  }

  private static PitonException createEditError(RepositoryPath path, String reason) {
    return PitonException.invalidRequest(
        "path=" + PitonException.quoteValue(path.toString()) + " " + reason);
  }
}
