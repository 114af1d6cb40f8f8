package dev.piton.git;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportVerificationTest extends GitFixture {
  /** The file list of changeset 2 edits a, deletes b and adds d/c. */
  @ParameterizedTest
  @ValueSource(
      strings = {"omit a", "omit b", "omit d/c", "delete a", "write b", "delete kept", "write z"})
  void stopsAtAFileListThatDiffersFromTheTree(String fault) throws Exception {
    repository.landFiles(writeText("a", "1"), writeText("b", "1"), writeText("kept/a", "1"));
    repository.landFiles(writeText("a", "2"), deleteFile("b"), writeText("d/c", "1"));
    Changeset tip = readTip();
    ChangesetId id = repository.readMain().changeset();
    Map<RepositoryPath, FileChange> files = new TreeMap<>();
    tip.files().files().forEach(file -> files.put(file.path(), file));
    RepositoryPath path = RepositoryPath.of(fault.substring(fault.indexOf(' ') + 1));
    TreeValue value = fault.startsWith("write") ? tip.files().files().getFirst().value() : null;
    files.compute(
        path, (_, _) -> fault.startsWith("omit") ? null : new FileChange(path, value, null));
    StoredObject wrong =
        new Changeset(
                tip.parent(),
                tip.sequence(),
                tip.root(),
                tip.description(),
                new FileList(List.copyOf(files.values()), List.of()))
            .toObject();
    Repository faulty = FaultyRepository.replaceObject(repository, id, wrong);
    ByteArrayOutputStream stream = new ByteArrayOutputStream();

    assertThatThrownBy(() -> GitExporter.exportMain(faulty, stream, (_, _) -> {}))
        .hasMessageContainingAll(wrong.id().toString(), "sequence 2", path.toString());
    assertThatThrownBy(() -> git.loadStream(stream.toString(StandardCharsets.ISO_8859_1)))
        .hasMessageContaining("stream ends early");
  }
}
