package dev.piton.model;

import java.util.List;

/** What a path holds. */
public sealed interface TreeValue {
  FileMode mode();

  /** Returns the content size; for a directory, that of all files beneath it. */
  long sizeBytes();

  /** Returns the number of non-directory entries at or beneath this value. */
  default long fileCount() {
    return 1;
  }

  /** A regular file, an executable, or a symlink whose content is its target. */
  record File(FileMode mode, BlobRef blob) implements TreeValue {
    public File {
      if (mode == FileMode.DIRECTORY || mode == FileMode.SUBMODULE) {
        throw PitonException.invalidRequest("mode=" + mode.getWireName() + " cannot have content");
      }
    }

    @Override
    public long sizeBytes() {
      return blob.sizeBytes();
    }
  }

  /** A Git submodule, which checks out as an empty directory. */
  record Submodule(GitCommitId commit) implements TreeValue {
    @Override
    public FileMode mode() {
      return FileMode.SUBMODULE;
    }

    @Override
    public long sizeBytes() {
      return 0;
    }
  }

  /**
   * A directory. Only the root can be empty. The totals let a reader size a walk before it starts.
   */
  record Directory(TreeId id, long fileCount, long sizeBytes) implements TreeValue {
    @Override
    public FileMode mode() {
      return FileMode.DIRECTORY;
    }

    static Directory of(TreeId id, List<? extends Tree.Member> members) {
      long fileCount = 0;
      long sizeBytes = 0;
      for (Tree.Member member : members) {
        fileCount += member.value().fileCount();
        sizeBytes += member.value().sizeBytes();
      }
      return new Directory(id, fileCount, sizeBytes);
    }
  }

  default void writeTo(Encoder encoder) {
    encoder.writeByte(mode().getCode());
    switch (this) {
      case File file -> file.blob().writeTo(encoder);
      case Submodule submodule -> submodule.commit().writeTo(encoder);
      case Directory directory ->
          encoder
              .writeDigest(directory.id().digest())
              .writeVarint(directory.fileCount())
              .writeVarint(directory.sizeBytes());
    }
  }

  static TreeValue readFrom(Decoder decoder) {
    FileMode mode = FileMode.fromCode(decoder.readByte());
    return switch (mode) {
      case FILE, EXECUTABLE, SYMLINK -> new File(mode, BlobRef.readFrom(decoder));
      case SUBMODULE -> new Submodule(GitCommitId.readFrom(decoder));
      case DIRECTORY ->
          new Directory(
              new TreeId(decoder.readDigest()), decoder.readVarint(), decoder.readVarint());
    };
  }
}
