package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The new files that count as local changes although they are ignored, until committed. */
public final class ForcedPaths {
  private ForcedPaths() {}

  public static List<RepositoryPath> readPaths(LockedWorkspace workspace) {
    byte[] bytes = Directories.findContent(workspace.getMetadata(), Layout.FORCED);
    try {
      return bytes == null
          ? List.of()
          : Decoder.decodeAll(bytes, decoder -> decoder.readList(Decoder::readPath));
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(Layout.FORCED, e);
    }
  }

  public static void addPaths(LockedWorkspace workspace, List<RepositoryPath> paths) {
    writePaths(
        workspace,
        Stream.concat(readPaths(workspace).stream(), paths.stream()).distinct().toList());
  }

  public static void removePaths(LockedWorkspace workspace, Predicate<RepositoryPath> isRemoved) {
    List<RepositoryPath> paths = readPaths(workspace);
    if (paths.stream().anyMatch(isRemoved)) {
      writePaths(workspace, paths.stream().filter(isRemoved.negate()).toList());
    }
  }

  private static void writePaths(LockedWorkspace workspace, List<RepositoryPath> paths) {
    Directories.replaceFile(
        workspace.getMetadata(),
        Layout.FORCED,
        new Encoder().writeList(paths, (path, output) -> output.writePath(path)).toByteArray());
  }
}
