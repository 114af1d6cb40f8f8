package dev.piton.merge;

import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.glob.AttributesFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects a file's merge driver from {@code .gitattributes}. The files of {@code onto} decide; a
 * draft's change to them can only prevent a merge by lines. Not thread-safe.
 */
final class MergeAttributes {
  private static final String FILE_NAME = ".gitattributes";
  private static final int MAX_PARSED_BYTES = 1 << 20;

  enum Driver {
    TEXT,
    BINARY,
    UNION
  }

  private final MergeContent content;
  private final PathValues onto;
  private final Function<RepositoryPath, @Nullable TreeValue> changedFiles;
  private final Map<TreeValue, AttributesFile> parsedFiles = new HashMap<>();
  private long parsedBytes;

  /** {@code changedFiles} returns the files of {@code onto} with their side's changes. */
  MergeAttributes(
      MergeContent content,
      PathValues onto,
      Function<RepositoryPath, @Nullable TreeValue> changedFiles) {
    this.content = content;
    this.onto = onto;
    this.changedFiles = changedFiles;
  }

  /** Returns the paths of the attribute files that {@code merges} may read. */
  static List<RepositoryPath> listRequiredPaths(List<FileMerge> merges) {
    return merges.stream()
        .filter(FileMerge::hasDivergentContent)
        .flatMap(merge -> listAttributePaths(merge.path()).stream())
        .distinct()
        .toList();
  }

  Driver findDriver(RepositoryPath path) {
    return findDriver(path, changedFiles) == Driver.BINARY
        ? Driver.BINARY
        : findDriver(path, onto::getFile);
  }

  private Driver findDriver(
      RepositoryPath path, Function<RepositoryPath, @Nullable TreeValue> side) {
    Map<String, String> states = new HashMap<>();
    List<RepositoryPath> filePaths = listAttributePaths(path);
    AttributesFile rootFile = parseFile(side.apply(filePaths.getLast()));
    for (RepositoryPath filePath : filePaths) {
      AttributesFile file = parseFile(side.apply(filePath));
      if (file == null || rootFile == null) {
        return Driver.BINARY;
      }
      file.fillStates(filePath.getParent(), path, rootFile, states);
    }
    // Git also merges by lines if it has no configuration for a named driver.
    return switch (states.getOrDefault("merge", "")) {
      case "-", "=binary" -> Driver.BINARY;
      case "=union" -> Driver.UNION;
      default -> Driver.TEXT;
    };
  }

  /** Returns the nearest first. */
  private static List<RepositoryPath> listAttributePaths(RepositoryPath path) {
    List<RepositoryPath> paths = new ArrayList<>();
    for (RepositoryPath child = path; !child.isRoot(); child = child.getParent()) {
      if (child.getParent().toBytes().length + FILE_NAME.length() < Limits.MAX_PATH_BYTES) {
        paths.add(child.getParent().resolve(FILE_NAME));
      }
    }
    return paths;
  }

  /** Returns null once the files are too large to read. */
  private @Nullable AttributesFile parseFile(@Nullable TreeValue value) {
    if (!(value instanceof TreeValue.File file) || file.mode() == FileMode.SYMLINK) {
      return AttributesFile.EMPTY;
    }
    if (!parsedFiles.containsKey(file) && parsedBytes + file.sizeBytes() <= MAX_PARSED_BYTES) {
      parsedBytes += file.sizeBytes();
      parsedFiles.put(
          file, new AttributesFile(content.openReader(Stream.of(value)).apply(file.blob())));
    }
    return parsedFiles.get(file);
  }
}
