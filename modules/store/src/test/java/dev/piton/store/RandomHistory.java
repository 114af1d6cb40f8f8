package dev.piton.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.pack.ObjectDiff;
import dev.piton.store.storage.Storage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lands seeded edits, moves, reverts and deletions, creates drafts, and records every object of
 * every root.
 */
final class RandomHistory {
  private final Repository repository;
  private final Random random;
  private final Map<String, BlobId> files = new TreeMap<>();
  private final List<BlobId> pastBlobs = new ArrayList<>();

  /** Each object's content, and the first sequence that has it. */
  private final Map<ObjectId, Version> versions = new ConcurrentHashMap<>();

  private record Version(long sequence, byte[] content) {}

  RandomHistory(Repository repository, long seed) {
    this.repository = repository;
    this.random = new Random(seed);
  }

  void landChanges(int count) {
    for (int index = 0; index < count; index++) {
      Map<String, FileEdit> edits = new TreeMap<>();
      for (int editCount = 1 + random.nextInt(4); editCount > 0; editCount--) {
        String path =
            "d%d/e%d/f%d".formatted(random.nextInt(2), random.nextInt(2), random.nextInt(3));
        edits.computeIfAbsent(path, this::createEdit);
      }
      edits.put("count", FileEdit.writeText("count", "" + versions.size()));
      if (random.nextInt(4) == 0) {
        ChangesetId base =
            repository.resolveSequence(random.nextLong(repository.readMain().sequence() + 1));
        FileEdit edit = FileEdit.writeText("d0/e0/draft", "draft " + versions.size());
        ChangesetId draft = repository.createDraft(Lands.ADMIN, Lands.createChange(base, edit));
        recordRoot(repository.readChangeset(draft).root(), repository.readMain().sequence() + 1);
      }
      Lands.landOnTip(repository, edits.values().toArray(FileEdit[]::new));
      Tip tip = repository.readMain();
      recordRoot(tip.root(), tip.sequence());
    }
  }

  private void recordRoot(TreeId root, long sequence) {
    for (StoredObject object : fetchRoot(repository, root)) {
      versions.putIfAbsent(object.id(), new Version(sequence, object.decode()));
    }
  }

  private FileEdit createEdit(String path) {
    int choice = random.nextInt(40);
    if (choice < 6 && files.remove(path) != null) {
      return new FileEdit.Delete(RepositoryPath.of(path));
    }
    BlobId blob;
    if (choice < 16 && !pastBlobs.isEmpty()) {
      blob = pastBlobs.get(random.nextInt(pastBlobs.size()));
    } else {
      byte[] content =
          new byte[choice == 39 ? Manifest.CHUNK_BYTES + 1000 : 200 + random.nextInt(2000)];
      byte[] suffix = new byte[200];
      random.nextBytes(suffix);
      System.arraycopy(suffix, 0, content, content.length - suffix.length, suffix.length);
      blob = Lands.uploadBlob(repository, content);
      pastBlobs.add(blob);
    }
    files.put(path, blob);
    return Lands.writeUpload(path, blob);
  }

  private static List<StoredObject> fetchRoot(Repository repository, TreeId root) {
    List<StoredObject> objects = new ArrayList<>();
    ObjectDiff.listObjects(
        repository::readObject,
        Tree.EMPTY_ID,
        root,
        0,
        item -> objects.add(repository.readObject(item.id())));
    return objects;
  }

  /** Returns the ids of all roots through {@code sequence}. */
  List<ObjectId> listIds(long sequence) {
    return versions.entrySet().stream()
        .filter(entry -> entry.getValue().sequence() <= sequence)
        .map(Map.Entry::getKey)
        .toList();
  }

  void assertReadable(Storage storage) {
    for (ObjectId id : listIds(storage.getMain().readTip().sequence())) {
      assertThat(
              Arrays.equals(
                  storage.getObjects().readObject(id).decode(), versions.get(id).content()))
          .as(id.describe())
          .isTrue();
    }
  }
}
