package dev.piton.workspace.state;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Reads scattered files' statuses with one round trip, and without listing their directories. */
public final class FileStatuses {
  private FileStatuses() {}

  /** Omits every path whose status cannot be read, so a missing entry does not show absence. */
  public static Map<RepositoryPath, FileStatus> readAll(
      Directory root, Collection<RepositoryPath> paths) {
    Map<RepositoryPath, FileStatus> statuses = new HashMap<>();
    try (FilePipeline pipeline = root.openPipeline()) {
      paths.forEach(path -> pipeline.tryReadStatus(path, status -> statuses.put(path, status)));
      pipeline.flush();
    }
    return statuses;
  }
}
