package dev.piton.query.patch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.model.FileMode;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** One side of a file in a patch. The content is read again for each pass over it. */
public record PatchFile(FileMode mode, long sizeBytes, Content content) {
  /** Writes exactly {@link #sizeBytes} bytes. */
  @FunctionalInterface
  public interface Content {
    void copyTo(OutputStream output) throws IOException;
  }

  public static PatchFile of(FileMode mode, byte[] content) {
    return new PatchFile(mode, content.length, output -> output.write(content));
  }

  /** Returns null for an absent value and for a directory. */
  public static @Nullable PatchFile of(Repository repository, @Nullable TreeValue value) {
    return switch (value) {
      case null -> null;
      case TreeValue.Directory _ -> null;
      case TreeValue.Submodule submodule ->
          of(
              FileMode.SUBMODULE,
              ("Subproject commit " + submodule.commit() + "\n").getBytes(UTF_8));
      case TreeValue.File file ->
          new PatchFile(
              file.mode(),
              file.sizeBytes(),
              output -> Blobs.copyRange(repository, file.blob(), 0, file.sizeBytes(), output));
    };
  }
}
