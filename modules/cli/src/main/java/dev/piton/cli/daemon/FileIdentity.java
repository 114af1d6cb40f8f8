package dev.piton.cli.daemon;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Detects that a file was deleted or replaced. The change time tells a reused inode apart. */
record FileIdentity(Path path, Map<String, Object> attributes) {
  static FileIdentity of(Path path) throws IOException {
    return new FileIdentity(path, Files.readAttributes(path, "unix:dev,ino,ctime"));
  }

  boolean isCurrent() {
    try {
      return equals(of(path));
    } catch (IOException _) {
      return false;
    }
  }
}
