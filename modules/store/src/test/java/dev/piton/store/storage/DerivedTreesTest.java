package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.BlobWriter;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DerivedTreesTest {
  @TempDir Path directory;

  @Test
  void draftHoldsNoTreeOnceAllAreWritten() throws IOException {
    TreeValue file = new TreeValue.File(FileMode.FILE, BlobWriter.writeBlob(new byte[1], _ -> {}));
    List<FileChange> files =
        IntStream.range(1000, 1250)
            .mapToObj(index -> new FileChange(RepositoryPath.of(index + "/f" + index), file, null))
            .toList();
    try (Storage storage = Storage.open(directory, _ -> {})) {
      DerivedTrees trees = new DerivedTrees(storage);

      TreeId root = trees.applyDraft(Tree.EMPTY_ID, files.iterator());
      trees.awaitWrites();

      assertThat(trees.holdsTrees()).isFalse();
      assertThat(files)
          .allMatch(change -> file.equals(storage.getObjects().findValue(root, change.path())));
    }
  }
}
