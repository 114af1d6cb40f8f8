package dev.piton.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveWriterTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5000, 3 << 20})
  void symlinkWithAnInvalidTargetIsARegularFile(int sizeBytes) throws IOException {
    String target = sizeBytes == 3 ? "a\0b" : "x".repeat(sizeBytes);
    InMemoryRepository repository = new InMemoryRepository();
    repository.importFiles(
        "m",
        List.of(
            new FileChange(
                RepositoryPath.of("link"), repository.storeFile(FileMode.SYMLINK, target), null)));
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    ArchiveWriter.writeArchive(
        repository, repository.readMain().changeset(), List.of(), _ -> {}, output);

    TarArchiveInputStream reader =
        new TarArchiveInputStream(new ByteArrayInputStream(output.toByteArray()));
    assertThat(reader.getNextEntry().isSymbolicLink()).isFalse();
    assertThat(reader.readAllBytes()).isEqualTo(target.getBytes(UTF_8));
    assertThat(reader.getNextEntry()).isNull();
  }
}
