package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.FileStatus;
import java.util.List;

/** A file or directory with the mark {@link PathMarks#EXPOSED}, as the last full scan found it. */
public record ExposedEntry(RepositoryPath path, Inode inode) {
  static final String FILE_NAME = "exposed-inodes";

  /** Identifies a file across renames, edits in place and reboots. */
  public record Inode(long number, long createdNanos) {
    public static Inode of(FileStatus status) {
      return new Inode(status.inode(), status.createdNanos());
    }

    private static Inode readFrom(Decoder decoder) {
      return new Inode(decoder.readSignedVarint(), decoder.readSignedVarint());
    }

    private void writeTo(Encoder encoder) {
      encoder.writeSignedVarint(number).writeSignedVarint(createdNanos);
    }
  }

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
    return new ExposedEntry(decoder.readPath(), Inode.readFrom(decoder));
  }

  private void writeTo(Encoder encoder) {
    encoder.writePath(path);
    inode.writeTo(encoder);
  }
}
