package dev.piton.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.model.BlobRef;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.Manifest;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.testing.InMemoryRepository;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeFileSystemTest {
  private final InMemoryRepository repository = new InMemoryRepository();
  private final TreeFileSystem files = new TreeFileSystem(repository);

  private TreeId readRoot() {
    return repository.readChangeset(repository.readMain().changeset()).root();
  }

  private Node findFile(String name) {
    return requireNonNull(files.findChild(2, new View(readRoot(), null).toNode(), name));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void deltaOverAnyBaseShowsExactlyItsTree(int seed) {
    Random random = new Random(seed);
    Map<String, String> contents = new TreeMap<>();
    Map<TreeId, Map<String, String>> versions = new HashMap<>();
    for (int round = 0; round < 6; round++) {
      landRandomEdits(random, contents, round == 0 ? 1500 : 1 + random.nextInt(round * round * 8));
      versions.put(readRoot(), new TreeMap<>(contents));
    }
    versions.forEach((tree, expected) -> {
      for (TreeId base : versions.keySet()) {
        Map<String, String> actual = new TreeMap<>();
        collectOverlay(new View(tree, base).toNode(), new View(base, null).toNode(), "", actual);
        assertThat(actual).isEqualTo(expected);
      }
    });
  }

  /** Paths replace files with directories and the reverse, and one directory has many shards. */
  private void landRandomEdits(Random random, Map<String, String> contents, int editCount) {
    Map<String, String> before = new TreeMap<>(contents);
    for (int index = 0; index < editCount; index++) {
      StringBuilder builder = new StringBuilder("n" + random.nextInt(4));
      for (int depth = random.nextInt(4); depth > 0; depth--) {
        builder.append("/n").append(random.nextInt(4));
      }
      String path = random.nextBoolean() ? "wide/" + random.nextInt(1000) : builder.toString();
      contents
          .keySet()
          .removeIf(other -> (other + "/").startsWith(path + "/") || path.startsWith(other + "/"));
      if (random.nextInt(4) > 0) {
        contents.put(path, "v" + random.nextInt(3));
      }
    }
    contents.put("version", Long.toString(random.nextLong()));
    List<FileEdit> edits = new ArrayList<>();
    before.keySet().stream()
        .filter(path -> !contents.containsKey(path))
        .map(FileEdit::deleteFile)
        .forEach(edits::add);
    contents.forEach((path, text) -> {
      if (!text.equals(before.get(path))) {
        edits.add(FileEdit.writeText(path, text));
      }
    });
    repository.landFiles(edits);
  }

  /** Merges two layers by the rules of overlayfs. */
  private void collectOverlay(
      Node upper, @Nullable Node lower, String prefix, Map<String, String> output) {
    Map<String, Node> lowerChildren = lower == null ? Map.of() : listInPages(lower);
    Map<String, Node> upperChildren = listInPages(upper);
    Map<String, Node> children = new TreeMap<>(lowerChildren);
    children.putAll(upperChildren);
    children.forEach((name, child) -> {
      assertThat(files.findChild(2, upper, name)).isEqualTo(upperChildren.get(name));
      Node below = upperChildren.containsKey(name) ? lowerChildren.get(name) : null;
      if (child.isDirectory()) {
        collectOverlay(
            child,
            below != null && below.isDirectory() ? below : null,
            prefix + name + "/",
            output);
      } else if (child.type() != Node.Type.WHITEOUT) {
        output.put(prefix + name, new String(readBytes(child.getBlob(), 0, 100), UTF_8));
      }
    });
  }

  private Map<String, Node> listInPages(Node directory) {
    Map<String, Node> children = new TreeMap<>();
    long[] offset = {0};
    for (int earlierCount = -1; earlierCount < children.size(); ) {
      earlierCount = children.size();
      files.listChildren(
          2,
          directory,
          offset[0],
          (name, child, nextOffset) -> {
            assertThat(children.put(name, child)).isNull();
            offset[0] = nextOffset;
            return children.size() % 23 != 0;
          });
    }
    return children;
  }

  private byte[] readBytes(BlobRef blob, long offset, int maxBytes) {
    ByteBuffer buffer = ByteBuffer.allocate(maxBytes);
    files.readContent(blob, offset, maxBytes, buffer);
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  @Test
  void readsAnyRangeOfLargeFile() {
    Random random = new Random(1);
    byte[] content = new byte[3 * Manifest.CHUNK_BYTES + 5];
    random.nextBytes(content);
    repository.landFiles(
        new FileEdit.Write(RepositoryPath.of("large"), new FileEdit.Inline(content), null, null));
    BlobRef blob = findFile("large").getBlob();
    for (int attempt = 0; attempt < 100; attempt++) {
      int offset = random.nextInt(content.length);
      int length = random.nextInt(1 << 19);
      assertThat(readBytes(blob, offset, length))
          .isEqualTo(
              Arrays.copyOfRange(content, offset, Math.min(content.length, offset + length)));
    }
    assertThat(readBytes(blob, content.length + 1L, 10)).isEmpty();
  }

  @Test
  void symlinkWithInvalidTargetIsRegularFile() {
    repository.importFiles(
        "links",
        Map.of("valid", "a", "empty", "", "nul", "a\0b", "long", "a".repeat(4096))
            .entrySet()
            .stream()
            .map(link ->
                new FileChange(
                    RepositoryPath.of(link.getKey()),
                    repository.storeFile(FileMode.SYMLINK, link.getValue()),
                    null))
            .toList());
    assertThat(findFile("valid").type()).isEqualTo(Node.Type.SYMLINK);
    assertThat(List.of("empty", "nul", "long"))
        .allMatch(name -> findFile(name).type() == Node.Type.FILE);
  }

  @Test
  void unreadableObjectIsNeitherAbsentNorShort() {
    repository.landFiles(FileEdit.writeText("a", "text"));
    BlobRef blob = findFile("a").getBlob();
    TreeFileSystem unavailable =
        new TreeFileSystem((_, _) -> {
          throw PitonException.unavailable("outage");
        });
    assertThatThrownBy(() -> unavailable.findChild(2, new View(readRoot(), null).toNode(), "b"))
        .hasMessage("outage");
    assertThatThrownBy(() -> readBytes(new BlobRef(blob.id(), 5, null), 0, 10))
        .hasMessageContaining("size differs");
  }
}
