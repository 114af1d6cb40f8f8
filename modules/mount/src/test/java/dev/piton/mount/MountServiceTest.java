package dev.piton.mount;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.model.Changeset;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class MountServiceTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void mountWithoutHelperNamesTheCause(@TempDir Path directory) throws IOException {
    InMemoryRepository repository = new InMemoryRepository();
    Changeset changeset =
        repository.readChangeset(repository.landFiles(FileEdit.writeText("a", "text")).changeset());
    MountService service = new MountService(directory.resolve("data"), directory.resolve("absent"));
    service.serveObjects(repository);
    try (SocketChannel job = SocketChannel.open()) {
      assertThatThrownBy(() -> service.mountChangeset(job, changeset, Map.of(), new byte[0]))
          .isInstanceOfSatisfying(MountException.class, e -> assertThat(e.isRefusal()).isFalse())
          .hasMessageMatching("this build has no .*absent|.* no mount helper runs beside it");
    }
    assertThat(directory).isEmptyDirectory();
  }
}
