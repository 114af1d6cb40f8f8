package dev.piton.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileListTest {
  @Test
  void findsTheFilesAtEveryPageBoundaryAndNoOthers() {
    Map<ObjectId, StoredObject> pages = new HashMap<>();
    FileList list =
        FileListWriter.writeFiles(
            IntStream.range(10_000, 30_000).mapToObj(FileListTest::createDeletion).toList(),
            page -> pages.put(page.id(), page));
    List<FileList.Page> leaves = FileList.decode(pages.get(list.pages().getFirst().id())).pages();
    assertThat(leaves).hasSizeGreaterThan(1);

    for (FileList.Page leaf : leaves) {
      int last = Integer.parseInt(leaf.lastPath().toString());
      for (int number : List.of(last - (int) leaf.fileCount() + 1, last)) {
        FileChange expected = createDeletion(number);
        assertThat(list.findFile(pages::get, expected.path())).isEqualTo(expected);
        assertThat(list.findFile(pages::get, RepositoryPath.of(number + "x"))).isNull();
      }
    }
  }

  @Test
  void findsEveryKindOfChangeInPages() {
    Random random = new Random(1);
    List<FileChange> files =
        IntStream.range(0, 4000)
            .mapToObj(number -> createRandomChange(number, random))
            .sorted(Comparator.comparing(FileChange::path))
            .toList();
    Map<ObjectId, FileListPage> pages = new HashMap<>();
    FileList list =
        FileListWriter.writeFiles(files, page -> pages.put(page.id(), FileListPage.decode(page)));
    assertThat(pages).hasSizeGreaterThan(2);

    for (FileChange expected : files) {
      assertThat(list.findFile(expected.path(), pages::get)).isEqualTo(expected);
      assertThat(list.findFile(expected.path().getParent(), pages::get)).isNull();
    }
  }

  private static FileChange createRandomChange(int number, Random random) {
    String directory =
        List.of("a", "a-b", "a/b", "\u00e9", "\ud83d\ude00", "\uff5e").get(number % 6);
    RepositoryPath path = RepositoryPath.of(directory + "/" + number);
    TreeValue value =
        new TreeValue.File(
            FileMode.FILE, BlobRef.of(StoredObject.create(ObjectKind.BLOB, new byte[number])));
    return switch (random.nextInt(4)) {
      case 0 -> new FileChange(path, null, null);
      case 1 -> new FileChange(path, value, null);
      case 2 -> new FileChange(path, value, new FileChange.CopySource(path.getParent(), null));
      default -> new FileChange(path, value, new FileChange.CopySource(path, Changeset.GENESIS_ID));
    };
  }

  private static FileChange createDeletion(int number) {
    return new FileChange(RepositoryPath.of(Integer.toString(number)), null, null);
  }
}
