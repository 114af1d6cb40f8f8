package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a checkout goes: in this process's file system, or in a job's. */
public interface CheckoutTarget {
  /** Returns the absolute path, which is the real one if the target exists. */
  Path getPath();

  /** Returns whether the target did not exist a moment ago. */
  boolean wasAbsent();

  /** Opens the target's parent, or returns null if that is absent. */
  @Nullable Directory findParent();

  /** Creates the missing directories above the target, and opens its parent. */
  Directory createParent() throws IOException;

  /** Precedes each download, and follows the wait for a workspace's lock. */
  default void reserveDownloadMemory() {}

  /** Java decodes other bytes as U+FFFD, so {@code path} would name another file. */
  static void checkEncoding(Path path) {
    if (path.toString().indexOf(0xfffd) >= 0) {
      throw new WorkspaceException("directory=" + path + " is not named in UTF-8");
    }
  }

  private static Path removeFinalDots(Path path) {
    return path.endsWith(".") ? removeFinalDots(requireNonNull(path.getParent())) : path;
  }

  /** {@code directory} may name the target through a symlink, or as "." or "..". */
  static CheckoutTarget ofLocal(Path directory, SystemCalls calls) throws IOException {
    boolean isAbsent = !directory.toFile().exists();
    Path path = isAbsent ? removeFinalDots(directory) : directory.toRealPath();
    checkEncoding(path);
    Path parent = path.getParent();
    if (parent == null) {
      throw new WorkspaceException("directory=/ cannot be a workspace");
    }
    return new CheckoutTarget() {
      @Override
      public Path getPath() {
        return path;
      }

      @Override
      public boolean wasAbsent() {
        return isAbsent;
      }

      @Override
      public @Nullable Directory findParent() {
        return Directory.findPath(calls, parent);
      }

      @Override
      public Directory createParent() throws IOException {
        // One call would skip an absent component that ".." follows.
        Path ancestor = Path.of("/");
        for (Path name : parent.toAbsolutePath()) {
          ancestor = ancestor.resolve(name);
          if (!Files.isDirectory(ancestor)) {
            Files.createDirectories(ancestor);
          }
        }
        return requireNonNull(findParent());
      }
    };
  }
}
