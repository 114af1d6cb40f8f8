package dev.piton.git;

import dev.piton.model.FileMode;
import org.eclipse.jgit.lib.ObjectId;

/**
 * An entry of a Git tree that is not a directory.
 *
 * @param id a blob, or the commit of a submodule
 */
record GitFile(FileMode mode, ObjectId id) {
  boolean isRegularFile() {
    return mode == FileMode.FILE || mode == FileMode.EXECUTABLE;
  }
}
