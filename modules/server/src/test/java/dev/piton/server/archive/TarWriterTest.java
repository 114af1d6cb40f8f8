package dev.piton.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.api.Test;

class TarWriterTest {
  private static final Instant TIME = Instant.ofEpochSecond(1_800_000_000);

  @Property(seed = "1", tries = 500)
  void anotherImplementationReadsExactNamesTargetsAndContent(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    RepositoryPath directory = createPath(random);
    RepositoryPath file = createPath(random);
    RepositoryPath link = createPath(random);
    String target = createPath(random).toString();
    byte[] content = new byte[random.nextInt(3) * 511 + random.nextInt(3)];
    random.nextBytes(content);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    TarWriter writer = new TarWriter(output, TIME);
    writer.writeDirectory(directory);
    writer.beginFile(file, true, content.length);
    writer.writeContent(content);
    writer.writeSymlink(link, target.getBytes(UTF_8));
    writer.finishArchive();

    TarArchiveInputStream reader = openArchive(output);
    assertThat(reader.getNextEntry().getName()).isEqualTo(directory + "/");
    TarArchiveEntry entry = reader.getNextEntry();
    assertThat(entry.isCheckSumOK()).isTrue();
    assertThat(entry.getName()).isEqualTo(file.toString());
    assertThat(entry.getMode()).isEqualTo(0755);
    assertThat(entry.getLastModifiedTime().toInstant()).isEqualTo(TIME);
    assertThat(reader.readAllBytes()).isEqualTo(content);
    entry = reader.getNextEntry();
    assertThat(List.of(entry.getName(), entry.getLinkName()))
        .containsExactly(link.toString(), target);
    assertThat(reader.getNextEntry()).isNull();
  }

  @Test
  void statesTheSizeOfTheLargestBlob() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new TarWriter(output, TIME).beginFile(RepositoryPath.of("f"), false, Limits.MAX_BLOB_BYTES);
    assertThat(openArchive(output).getNextEntry().getSize()).isEqualTo(Limits.MAX_BLOB_BYTES);
  }

  @Test
  void rejectsContentOfAnotherSize() throws IOException {
    TarWriter writer = new TarWriter(OutputStream.nullOutputStream(), TIME);
    writer.beginFile(RepositoryPath.of("f"), false, 1);
    assertThatThrownBy(() -> writer.writeContent(new byte[2]))
        .isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(writer::finishArchive).isInstanceOf(CorruptDataException.class);
  }

  private static TarArchiveInputStream openArchive(ByteArrayOutputStream output) {
    return new TarArchiveInputStream(new ByteArrayInputStream(output.toByteArray()), "UTF-8");
  }

  /** The lengths straddle ustar's limits of 100 and 155 bytes. */
  private static RepositoryPath createPath(Random random) {
    String alphabet = "abc é\"\\\n";
    RepositoryPath path = RepositoryPath.ROOT;
    for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
      StringBuilder name = new StringBuilder();
      random
          .ints(random.nextInt(1, 110), 0, alphabet.length())
          .forEach(index -> name.append(alphabet.charAt(index)));
      path = path.resolve(name.toString());
    }
    return path;
  }
}
