package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** UTF-8 text of a changeset. Long text is a blob, so that the header stays small. */
public sealed interface Text {
  int MAX_INLINE_BYTES = 1024;

  static Text empty() {
    return new Inline("");
  }

  record Inline(String value) implements Text {}

  record Stored(BlobRef blob) implements Text {}

  /** Passes the objects of long text to {@code sink}. */
  static Text create(String value, Consumer<StoredObject> sink) {
    return Utf8.countBytes("text", value) <= MAX_INLINE_BYTES
        ? new Inline(value)
        : new Stored(BlobWriter.writeBlob(value.getBytes(UTF_8), sink));
  }

  /** Encodes paths as text, separated by NUL. The root is written as ".". */
  static Text fromPaths(List<RepositoryPath> paths, Consumer<StoredObject> sink) {
    return create(
        paths.stream()
            .map(path -> path.isRoot() ? "." : path.toString())
            .collect(Collectors.joining("\0")),
        sink);
  }

  /** Parses the value of {@link #fromPaths}. */
  static List<RepositoryPath> parsePaths(String value) {
    return value.isEmpty()
        ? List.of()
        : Stream.of(value.split("\0", -1)).map(RepositoryPath::parseSelector).toList();
  }

  default void writeTo(Encoder encoder) {
    switch (this) {
      case Inline inline -> encoder.writeBoolean(false).writeString(inline.value());
      case Stored stored -> stored.blob().writeTo(encoder.writeBoolean(true));
    }
  }

  static Text readFrom(Decoder decoder) {
    return decoder.readBoolean()
        ? new Stored(BlobRef.readFrom(decoder))
        : new Inline(decoder.readString());
  }
}
