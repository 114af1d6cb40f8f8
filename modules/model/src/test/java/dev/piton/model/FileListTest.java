package dev.piton.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private static FileChange createDeletion(int number) {
    return new FileChange(RepositoryPath.of(Integer.toString(number)), null, null);
  }
}
