package dev.piton.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountGuardTest {
  @Test
  void refusesARootThatIsNoLongerAMountPoint(@TempDir Path directory) throws IOException {
    Path root = Files.createSymbolicLink(directory.resolve("root"), Path.of("/proc"));
    Path markerFile = directory.resolve("marker");
    new DirectoryBucket(root, new MountGuard(root, markerFile)).findSize("key");
    Files.delete(root);
    Files.createDirectory(root);
    Bucket restarted = new DirectoryBucket(root, new MountGuard(root, markerFile));

    assertThatThrownBy(() -> restarted.writeBytes("key", new byte[1]))
        .hasMessageContaining("no longer a mount point");

    Files.delete(markerFile);
    restarted.writeBytes("key", new byte[1]);
    assertThat(restarted.listKeys("")).containsExactly("key");
  }
}
