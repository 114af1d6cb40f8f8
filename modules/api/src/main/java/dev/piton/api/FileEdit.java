package dev.piton.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.BlobId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import org.jspecify.annotations.Nullable;

/** One file of a {@link Change}. */
public sealed interface FileEdit {
  RepositoryPath path();

  /**
   * Creates or replaces a file.
   *
   * @param mode null keeps the file's mode, or for a new one is that of {@code copyFrom}, else FILE
   * @param copyFrom a file in the base from which the content derives
   */
  record Write(
      RepositoryPath path,
      Content content,
      @Nullable FileMode mode,
      @Nullable RepositoryPath copyFrom)
      implements FileEdit {}

  record Delete(RepositoryPath path) implements FileEdit {}

  /** The new content of a file. */
  sealed interface Content {}

  /** Bytes that travel with the change. The array is not copied. */
  record Inline(byte[] bytes) implements Content {}

  /** A blob that the repository already holds. */
  record Uploaded(BlobId id) implements Content {}

  /** The commit of a submodule. */
  record Submodule(GitCommitId commit) implements Content {}

  static FileEdit writeText(String path, String text) {
    return new Write(RepositoryPath.of(path), new Inline(text.getBytes(UTF_8)), null, null);
  }

  static FileEdit deleteFile(String path) {
    return new Delete(RepositoryPath.of(path));
  }

  /**
   * Returns the edit that gives {@code path} the existing {@code value}, or deletes it if that is
   * null.
   */
  static FileEdit of(
      RepositoryPath path, @Nullable TreeValue value, @Nullable RepositoryPath copyFrom) {
    return switch (value) {
      case null -> new Delete(path);
      case TreeValue.File file ->
          new Write(path, new Uploaded(file.blob().id()), file.mode(), copyFrom);
      case TreeValue.Submodule submodule ->
          new Write(path, new Submodule(submodule.commit()), FileMode.SUBMODULE, null);
      case TreeValue.Directory _ ->
          throw new IllegalArgumentException("path=" + path + " is a directory");
    };
  }

  default void writeTo(Encoder encoder) {
    encoder.writePath(path()).writeBoolean(this instanceof Write);
    if (this instanceof Write write) {
      switch (write.content()) {
        case Inline inline -> encoder.writeByte(0).writeBytes(inline.bytes());
        case Uploaded uploaded -> encoder.writeByte(1).writeDigest(uploaded.id().digest());
        case Submodule submodule -> submodule.commit().writeTo(encoder.writeByte(2));
      }
      encoder
          .writeOptional(write.mode(), (mode, output) -> output.writeByte(mode.getCode()))
          .writeOptional(write.copyFrom(), (path, output) -> output.writePath(path));
    }
  }

  static FileEdit readFrom(Decoder decoder) {
    RepositoryPath path = decoder.readPath();
    if (!decoder.readBoolean()) {
      return new Delete(path);
    }
    Content content =
        switch (decoder.readByte()) {
          case 0 -> new Inline(decoder.readBytes());
          case 1 -> new Uploaded(new BlobId(decoder.readDigest()));
          case 2 -> new Submodule(GitCommitId.readFrom(decoder));
          default -> throw new CorruptDataException("a file edit has an unknown content type");
        };
    return new Write(
        path,
        content,
        decoder.readOptional(input -> FileMode.fromCode(input.readByte())),
        decoder.readOptional(Decoder::readPath));
  }
}
