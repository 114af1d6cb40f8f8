package dev.piton.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.BlobWriter;
import dev.piton.model.CorruptDataException;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WalkerTest {
  /** A seeded tree with sharded directories, repeated blobs, and optionally a chunked file. */
  private static final class RandomTree {
    final Map<ObjectId, StoredObject> objects = new HashMap<>();
    final SortedMap<RepositoryPath, byte[]> contents = new TreeMap<>();
    final List<RepositoryPath> selectedPaths = new ArrayList<>();
    final TreeId root;

    RandomTree(Random random) {
      for (int count = 1 + random.nextInt(600); count > 0; count--) {
        contents.put(drawFile(random), new byte[] {(byte) random.nextInt(40)});
      }
      if (random.nextInt(5) == 0) {
        byte[] content = new byte[Manifest.CHUNK_BYTES + 1];
        content[content.length - 1] = 1;
        contents.put(drawFile(random), content);
      }
      Iterator<FileChange> changes =
          contents.entrySet().stream()
              .map(file ->
                  new FileChange(
                      file.getKey(),
                      new TreeValue.File(
                          FileMode.FILE, BlobWriter.writeBlob(file.getValue(), this::addObject)),
                      null))
              .iterator();
      root =
          TreeEditor.applyChanges(
              _ -> Tree.EMPTY, Tree.EMPTY_ID, changes, (object, _) -> addObject(object));
      // Files, directories, the root, and absent, overlapping and repeated paths.
      for (int count = random.nextInt(5); count > 0; count--) {
        RepositoryPath path = drawFile(random);
        for (int level = random.nextInt(3); level > 0; level--) {
          path = path.getParent();
        }
        selectedPaths.add(path);
      }
    }

    private void addObject(StoredObject object) {
      objects.put(object.id(), object);
    }

    private static RepositoryPath drawFile(Random random) {
      String directory =
          List.of("", "a/", "a/", "a/b/", "a/b/c/", "a-x/", "ab/").get(random.nextInt(7));
      return RepositoryPath.of(directory + "f" + random.nextInt(200));
    }

    List<Want> createWants(Want.Depth depth) {
      return List.of(new Want.Walk(root, PathSelection.of(selectedPaths), depth));
    }

    List<StoredObject> serveFetch(List<Want> wants) {
      List<StoredObject> response = new ArrayList<>();
      Walker.serveFetch(wants, objects::get, Tree::decode, response::add);
      return response;
    }

    @Nullable List<StoredObject> readInParallel() {
      return SmallSubtrees.readInParallel(
          WalkStep.Directory.ofRoot(root, PathSelection.ALL, Want.Depth.CONTENT),
          step -> {
            StoredObject object = objects.get(step.id());
            return object == null
                ? null
                : new SmallSubtrees.Expansion(
                    object, WalkStep.expand(step, object, Tree::decode, false));
          });
    }
  }

  /** Collects each visited file with its content. */
  private static final class FileCollector implements Walker.Visitor {
    final List<RepositoryPath> files = new ArrayList<>();
    final List<ByteArrayOutputStream> contents = new ArrayList<>();

    @Override
    public void visitEntry(RepositoryPath path, TreeValue value) {
      if (value instanceof TreeValue.File) {
        files.add(path);
        contents.add(new ByteArrayOutputStream());
      }
    }

    @Override
    public void visitContent(StoredObject content) {
      contents.getLast().writeBytes(content.decode());
    }
  }

  @Property(tries = 100, seed = "1")
  void parallelReadGivesTheWalkOrNullIfItIsTooLargeOrIncomplete(@ForAll long seed) {
    Random random = new Random(seed);
    RandomTree tree = new RandomTree(random);
    List<StoredObject> expected =
        tree.serveFetch(List.of(new Want.Walk(tree.root, PathSelection.ALL, Want.Depth.CONTENT)));

    assertThat(tree.readInParallel())
        .isEqualTo(expected.size() <= SmallSubtrees.MAX_OBJECT_COUNT ? expected : null);
    tree.objects.remove(expected.get(random.nextInt(expected.size())).id());
    assertThat(tree.readInParallel()).isNull();
  }

  @Property(tries = 150, seed = "1")
  void visitsExactlyTheSelectedFilesInPathOrder(@ForAll long seed, @ForAll Want.Depth depth) {
    RandomTree tree = new RandomTree(new Random(seed));
    List<Want> wants = tree.createWants(depth);
    FileCollector collector = new FileCollector();
    Walker walker = new Walker(wants, collector, Tree::decode);

    tree.serveFetch(wants).forEach(walker);

    assertThat(walker.getNextId()).isNull();
    assertThat(collector.files)
        .isEqualTo(
            tree.contents.keySet().stream()
                .filter(file ->
                    tree.selectedPaths.stream().anyMatch(path -> isReached(file, path, depth)))
                .toList());
    for (int index = 0; index < collector.files.size(); index++) {
      assertThat(collector.contents.get(index).toByteArray())
          .isEqualTo(
              depth == Want.Depth.CONTENT
                  ? tree.contents.get(collector.files.get(index))
                  : new byte[0]);
    }
  }

  @Property(tries = 60, seed = "2")
  void rejectsAnObjectThatIsOutOfOrderOrPastTheEnd(@ForAll long seed) {
    Random random = new Random(seed);
    RandomTree tree = new RandomTree(random);
    List<Want> wants = tree.createWants(Want.Depth.CONTENT);
    List<StoredObject> response = tree.serveFetch(wants);
    int index = random.nextInt(response.size() + 1);
    Walker walker = new Walker(wants, null, Tree::decode);
    response.subList(0, index).forEach(walker);
    ObjectId expectedId = index == response.size() ? null : response.get(index).id();
    StoredObject other =
        tree.objects.values().stream()
            .filter(object -> !object.id().equals(expectedId))
            .findFirst()
            .orElseThrow();

    assertThat(walker.getNextId()).isEqualTo(expectedId);
    assertThatThrownBy(() -> walker.accept(other)).isInstanceOf(CorruptDataException.class);
  }

  @Property(tries = 30, seed = "3")
  void servesSeveralWantsInTheirOrder(@ForAll long seed) {
    RandomTree tree = new RandomTree(new Random(seed));
    List<Want> wants =
        List.of(
            tree.createWants(Want.Depth.CONTENT).getFirst(),
            new Want.Single(tree.root),
            tree.createWants(Want.Depth.PATH).getFirst());

    assertThat(tree.serveFetch(wants))
        .isEqualTo(
            wants.stream().flatMap(want -> tree.serveFetch(List.of(want)).stream()).toList());
  }

  @Test
  void rejectsATreeWhoseBytesDoNotMatchItsId() {
    RandomTree tree = new RandomTree(new Random(4));
    Walker walker = new Walker(tree.createWants(Want.Depth.TREES), null, Tree::decode);

    assertThatThrownBy(
            () -> walker.accept(new StoredObject(tree.root, Tree.EMPTY.toObject().encoded())))
        .isInstanceOf(CorruptDataException.class);
  }

  private static boolean isReached(RepositoryPath file, RepositoryPath path, Want.Depth depth) {
    return switch (depth) {
      case PATH -> file.equals(path);
      case CHILDREN -> file.equals(path) || file.getParent().equals(path);
      case TREES, CONTENT -> file.isWithin(path);
    };
  }
}
