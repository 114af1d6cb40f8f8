package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.eclipse.jgit.api.Git;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaTest extends RemoteFixture {
  private final Random random = new Random(1);

  /** Git derives each id from the applied delta, so a complete clone proves them all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyIsSentAsShortChainsOfDifferences(boolean isCompressed) throws Exception {
    compresses = isCompressed;
    repository.landFiles(
        IntStream.range(0, 200).mapToObj(index -> writeText("d/f" + index, "")).toList());
    List<String> contents =
        new ArrayList<>(List.of("", createText(30), "x".repeat(5000), createText(150_000)));
    for (int round = 0; round < 130; round++) {
      List<FileEdit> files = new ArrayList<>();
      for (int index = 0; index < contents.size(); index++) {
        contents.set(index, editText(contents.get(index)));
        files.add(writeText("d/edited" + index, contents.get(index)));
      }
      // Returns to an earlier version, and crosses the size of one object.
      files.add(
          writeText("toggled", round == 9 ? "y".repeat(2 << 20) : "y".repeat(100 + round % 3)));
      repository.landFiles(files);
    }

    runGit("clone -q --bare " + getUrl() + " a");

    assertComplete("a");
    assertThat(runGit("-C a show main:d/edited3")).isEqualTo(contents.getLast());
    assertThat(sentBytes.get()).isLessThan(3_500_000);
    String pack;
    try (var files = Files.list(directory.resolve("a/objects/pack"))) {
      pack =
          files
              .map(Object::toString)
              .filter(name -> name.endsWith(".idx"))
              .findFirst()
              .orElseThrow();
    }
    assertThat(runGit("verify-pack --stat-only " + pack))
        .contains("chain length = 50:")
        .doesNotContain("chain length = 51:");
    Git.cloneRepository()
        .setURI(getUrl())
        .setDirectory(directory.resolve("b").toFile())
        .call()
        .close();
    assertThat(directory.resolve("b/d/edited3")).hasContent(contents.getLast());
  }

  /**
   * It has enough trees to be read in parallel, and its root's versions share two levels of shards.
   */
  @ParameterizedTest
  @ValueSource(strings = {"--no-tags", "--filter=blob:none"})
  void historyOfAWideDirectoryIsComplete(String option) throws Exception {
    repository.landFiles(
        IntStream.range(0, 4500).mapToObj(index -> writeText(index + "/f", "" + index)).toList());
    for (int round = 0; round < 40; round++) {
      repository.landFiles(writeText(random.nextInt(6000) + "/f", "edit " + round));
    }

    runGit("clone -q --bare " + option + " " + getUrl() + " a");

    assertComplete("a");
    assertThat(listObjects("a"))
        .filteredOn(line -> line.contains(" tree "))
        .hasSize(4500 + 41 + 40);
  }

  private String editText(String text) {
    StringBuilder edited = new StringBuilder(text);
    for (int count = random.nextInt(4); count >= 0; count--) {
      int start = random.nextInt(3) == 0 ? 0 : random.nextInt(edited.length() + 1);
      int end = Math.min(edited.length(), start + random.nextInt(300));
      String removed = edited.substring(start, end);
      edited.delete(start, end);
      edited.insert(
          random.nextBoolean() ? edited.length() : random.nextInt(edited.length() + 1),
          random.nextBoolean() ? removed : createText(random.nextInt(300)));
    }
    return edited.toString();
  }

  private String createText(int length) {
    return random
        .ints(length, 'a', 'z')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }
}
