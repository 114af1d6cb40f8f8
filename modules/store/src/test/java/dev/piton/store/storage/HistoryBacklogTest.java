package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.HistoryQuery;
import dev.piton.api.Tip;
import dev.piton.model.BlobWriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a replica that defers every other changeset's history with one that defers none. */
class HistoryBacklogTest {
  private static final int CHANGESET_COUNT = 24;
  private static final List<RepositoryPath> PATHS =
      Stream.of("", "a", "a/a", "a/a/a", "a/b", "a-x", "b", "b/a", "b/a/a", "b/b")
          .map(RepositoryPath::parseSelector)
          .sorted()
          .toList();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resultsAreEqualBeforeAndAfterIndexingRestartAndSnapshot(long seed) throws IOException {
    try (Storage expected = openStorage("expected")) {
      List<Tip> tips = new ArrayList<>(List.of(Tip.GENESIS));
      try (Storage actual = openStorage("actual")) {
        Random random = new Random(seed);
        while (tips.size() <= CHANGESET_COUNT) {
          List<FileChange> files = generateFiles(random, expected, tips.getLast().root());
          appendChangeset(actual, tips.getLast(), files, tips.size() % 2 == 0);
          tips.add(appendChangeset(expected, tips.getLast(), files, false));
        }
        assertSameResults(actual, expected, tips);
        actual.saveSnapshot(directory.resolve("snapshot"));
      }
      try (Storage restarted = openStorage("actual")) {
        assertThat(countItems(restarted)).isEqualTo(CHANGESET_COUNT / 2);
        assertSameResults(restarted, expected, tips);
        restarted.getHistory().indexBacklog();
        assertThat(countItems(restarted)).isZero();
        assertSameResults(restarted, expected, tips);
        restarted.loadSnapshot(directory.resolve("snapshot"));
        assertSameResults(restarted, expected, tips);
      }
    }
  }

  private Storage openStorage(String name) throws IOException {
    return Storage.open(directory.resolve(name), Assertions::fail);
  }

  private static int countItems(Storage storage) {
    return storage.getBacklog().runQuery(0, Long.MAX_VALUE, List::size);
  }

  private static List<FileChange> generateFiles(Random random, Storage storage, TreeId root) {
    while (true) {
      List<FileChange> files = new ArrayList<>();
      for (RepositoryPath path : PATHS.subList(1, PATHS.size())) {
        byte[] content = new byte[8];
        random.nextBytes(content);
        TreeValue value = new TreeValue.File(FileMode.FILE, BlobWriter.writeBlob(content, _ -> {}));
        if (random.nextInt(4) == 0) {
          files.add(new FileChange(path, random.nextBoolean() ? value : null, null));
        }
      }
      try {
        if (!TreeEditor.applyChanges(storage.getObjects(), root, files.iterator(), (_, _) -> {})
            .equals(root)) {
          return files;
        }
      } catch (PitonException _) {
        // The files do not apply to root.
      }
    }
  }

  private static Tip appendChangeset(
      Storage storage, Tip parent, List<FileChange> files, boolean isDeferred) {
    WriteBuffer buffer = storage.createBuffer();
    long sequence = parent.sequence() + 1;
    TreeId root =
        TreeEditor.applyChanges(
            storage.getObjects(),
            parent.root(),
            files.iterator(),
            (tree, _) -> storage.getObjects().addObject(buffer, tree));
    StoredObject changeset =
        new Changeset(
                parent.changeset(),
                sequence,
                root,
                Changeset.GENESIS.description(),
                new FileList(files, List.of()))
            .toObject();
    storage.getObjects().addObject(buffer, changeset);
    storage.getMain().addSequence(buffer, sequence, (ChangesetId) changeset.id());
    if (isDeferred) {
      HistoryBacklog.Item item = new HistoryBacklog.Item(sequence, parent.root(), root);
      storage.getBacklog().addRecord(buffer, item);
      storage.getBacklog().publishItem(item);
    } else {
      storage.getHistory().addChangeset(buffer, sequence, files.iterator());
    }
    buffer.writeRecords();
    return new Tip((ChangesetId) changeset.id(), sequence, root);
  }

  private static void assertSameResults(Storage actual, Storage expected, List<Tip> tips) {
    for (Tip tip : tips) {
      for (long after = 0; after < tip.sequence(); after++) {
        assertThat(actual.getHistory().findConflicts(PATHS, after, tip))
            .as("conflicts after sequence=%d through tip=%s", after, tip)
            .isEqualTo(expected.getHistory().findConflicts(PATHS, after, tip));
        for (RepositoryPath path : PATHS) {
          HistoryQuery query =
              new HistoryQuery(List.of(path), after, tip.sequence(), after % 2 == 0, 3);
          assertThat(actual.getHistory().readHistory(query))
              .as(query.toString())
              .isEqualTo(expected.getHistory().readHistory(query));
        }
      }
    }
  }
}
