package dev.piton.git;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.git.TestGitRepository.formatFile;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.ObjectSource;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Manifest;
import dev.piton.model.PitonException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferFaultsTest extends GitFixture {
  private static final String LARGE_CONTENT = "a".repeat(Manifest.CHUNK_BYTES) + "b";

  @Test
  void gitRejectsAnExportThatFailsAtItsFirstRequest() {
    Repository faulty =
        FaultyRepository.wrap(
            repository,
            (_, _) -> {
              throw PitonException.invalidRequest("injected");
            });
    ByteArrayOutputStream stream = new ByteArrayOutputStream();

    assertThatThrownBy(
            () -> GitExporter.exportMain(faulty, new BufferedOutputStream(stream), (_, _) -> {}))
        .hasMessage("injected");

    assertThatThrownBy(() -> git.loadStream(stream.toString(ISO_8859_1)))
        .hasMessageContaining("stream ends early");
  }

  @Test
  void importRetriesEachRequest() throws Exception {
    AtomicInteger callCount = new AtomicInteger(1);
    for (int index = 0; index < callCount.getAndSet(0); index++) {
      repository.landFiles(writeText("landed", "v" + index));
      git.addCommits(formatFile("a", "v" + index));

      importMain(FaultyRepository.failCall(repository, index, callCount));

      assertThat(readMainFiles()).containsEntry("a", "v" + index);
    }
  }

  @Test
  void exportRetriesEachRequestAfterTheFirst() throws Exception {
    repository.landFiles(writeText("landed", "1"));
    git.addCommits(formatFile("a", "1"));
    importMain();
    repository.landFiles(writeText("large", LARGE_CONTENT));
    String parent = git.runGit("rev-parse", "main");
    String expected = exportAfter(repository, "2", parent);
    AtomicInteger callCount = new AtomicInteger(2);

    for (int index = 1; index < callCount.getAndSet(0); index++) {
      assertThat(exportAfter(FaultyRepository.failCall(repository, index, callCount), "2", parent))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void exportReadsAChunkAgainThatAResponseLacked(int droppedIndex) throws Exception {
    repository.landFiles(writeText("large", LARGE_CONTENT));
    AtomicInteger chunkCount = new AtomicInteger();
    Repository faulty =
        FaultyRepository.filterFetches(
            repository,
            sink ->
                object -> {
                  if (chunkCount.getAndIncrement() != droppedIndex) {
                    sink.accept(object);
                  }
                });

    assertThat(exportAfter(faulty, "0", null).equals(exportAfter(repository, "0", null))).isTrue();
  }

  @Test
  void readOfObjectsRejectsAResponseWithOtherIds() {
    repository.landFiles(writeText("a", "1"));
    List<ChangesetId> ids = List.of(Changeset.GENESIS_ID, repository.readMain().changeset());
    ObjectSource reordered = (wants, sink) -> repository.fetch(wants.reversed(), sink);
    ObjectSource truncated = (wants, sink) -> repository.fetch(wants.subList(0, 1), sink);

    assertThatThrownBy(() -> reordered.readObjects(ids)).isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(() -> truncated.readObjects(ids)).isInstanceOf(CorruptDataException.class);
  }
}
