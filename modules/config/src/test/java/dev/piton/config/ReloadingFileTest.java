package dev.piton.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingFileTest {
  @Test
  void readsAChangedFileAgainAfterATransientFailure(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("keys"), "a");
    AtomicBoolean failsOnce = new AtomicBoolean();
    ReloadingFile<Long> size =
        new ReloadingFile<>(
            file,
            path -> {
              if (failsOnce.getAndSet(false)) {
                throw new ConfigException(path, "too many open files");
              }
              return path.toFile().length();
            });
    Files.writeString(file, "ab");
    failsOnce.set(true);

    assertThat(size.reloadIfChanged()).isEqualTo(1);
    assertThat(size.reloadIfChanged()).isEqualTo(2);
  }
}
