package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import java.util.List;

/** A file or directory with the mark {@link PathMarks#EXPOSED}, as the last full scan found it. */
public record ExposedEntry(RepositoryPath path, Inode inode) {
  static final String FILE_NAME = "exposed-inodes";

  /** An entry counts only while its path has the mark, which an older host removes by itself. */
  public static List<ExposedEntry> readEntries(LockedWorkspace workspace) {
    byte[] bytes = Directories.findContent(workspace.getMetadata(), FILE_NAME);
    try {
      return bytes == null
          ? List.of()
          : Decoder.decodeAll(bytes, decoder -> decoder.readList(ExposedEntry::readFrom));
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(FILE_NAME, e);
    }
  }

  /** Gives the mark to exactly {@code entries}. */
  public static void writeEntries(LockedWorkspace workspace, List<ExposedEntry> entries) {
    List<RepositoryPath> paths = entries.stream().map(ExposedEntry::path).toList();
    if (!paths.equals(PathMarks.EXPOSED.readPaths(workspace))) {
      PathMarks.EXPOSED.writePaths(workspace, paths);
    }
    if (!entries.equals(readEntries(workspace))) {
      Directories.replaceFile(
          workspace.getMetadata(),
          FILE_NAME,
          new Encoder().writeList(entries, ExposedEntry::writeTo).toByteArray());
    }
  }

  private static ExposedEntry readFrom(Decoder decoder) {
    return new ExposedEntry(
        decoder.readPath(), new Inode(decoder.readSignedVarint(), decoder.readSignedVarint()));
  }

  private void writeTo(Encoder encoder) {
    encoder
        .writePath(path)
        .writeSignedVarint(inode.number())
        .writeSignedVarint(inode.createdNanos());
  }
}
