package dev.piton.workspace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random edits, moves, changes of the ignore rules, updates, discards and lands against a
 * model that tracks content. Each edit appends a unique line, and nothing passes {@code
 * --resolved}, so no line may leave main. No ignored file may land or be removed.
 */
class WorkspacePropertyTest extends WorkspaceFixture {
  private static final List<String> DIRECTORIES = List.of("a", "b", "c");
  private static final String RULES = ".env\nout/\n";
  private static final int STEP_COUNT = 120;

  private final Set<String> landedLines = new HashSet<>();
  private final Set<String> localLines = new HashSet<>();
  private final Map<String, String> privateFiles = new HashMap<>();
  private final List<String> steps = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void noSequenceLosesAnEditOrLandsAnIgnoredFile(int seed) throws IOException {
    Random random = new Random(seed);
    Map<String, String> files = new TreeMap<>();
    for (int index = 0; index < 6; index++) {
      String directory = DIRECTORIES.get(index % DIRECTORIES.size());
      String prefix = "line of source " + index + " number ";
      // A binary file's conflict has no markers.
      files.put(
          directory + "/source" + index,
          "file:"
              + (index % 2 == 0 ? "\0" : "")
              + IntStream.range(0, 60)
                  .mapToObj(line -> prefix + line + "\n")
                  .collect(Collectors.joining()));
      files.put(directory + "/.gitignore", "file:" + RULES + "# " + directory);
      files.put(directory + "/anchor", "file:" + directory);
    }
    checkOut(files);
    for (int step = 0; step < STEP_COUNT; step++) {
      try {
        runStep(random, step);
      } catch (PitonException e) {
        assertThat(e.getCode()).as("%s after %s", e, steps).isEqualTo(ErrorCode.CONFLICT);
      }
      assertThat(collectLines(readMainFiles()))
          .as("main after %s", steps)
          .containsAll(landedLines)
          .doesNotContain("file:private");
      assertThat(collectLines(readFiles())).as("edits after %s", steps).containsAll(localLines);
      assertThat(readFiles())
          .as("ignored files after %s", steps)
          .containsAllEntriesOf(privateFiles);
    }
  }

  private void runStep(Random random, int step) throws IOException {
    String directory = DIRECTORIES.get(random.nextInt(DIRECTORIES.size()));
    String rulesPath = directory + "/.gitignore";
    String newPath = directory + "/source-" + step;
    String line = "edit " + step;
    Map<String, String> local = readFiles();
    Map<String, String> main = readMainFiles();
    String localPath = chooseSource(random, local);
    String mainPath = chooseSource(random, main);
    int operation = random.nextInt(15);
    steps.add("%d(%s %s %s)".formatted(operation, directory, localPath, mainPath));
    switch (operation) {
      case 0, 1, 2 -> {
        writeFile(localPath, getContent(local, localPath) + line + "\n");
        localLines.add(line);
      }
      case 3 -> moveFile(localPath, newPath);
      case 4, 5 -> {
        repository.landFiles(
            FileEdit.writeText(mainPath, getContent(main, mainPath) + line + "\n"));
        landedLines.add(line);
      }
      case 6 ->
          repository.landFiles(
              FileEdit.deleteFile(mainPath),
              FileEdit.writeText(newPath, getContent(main, mainPath)));
      case 7 ->
          repository.landFiles(
              main.containsKey(rulesPath)
                  ? FileEdit.deleteFile(rulesPath)
                  : FileEdit.writeText(rulesPath, RULES));
      case 8 -> {
        String path = directory + (random.nextBoolean() ? "/.env" : "/out/" + step);
        if (local.containsKey(rulesPath)
            || (path.contains("/out/") && Files.exists(getRoot().resolve(directory + "/out")))) {
          writeFile(path, "private");
          privateFiles.put(path, "file:private");
        }
      }
      case 9, 10 -> update(random.nextInt(4) > 0);
      case 11 -> {
        boolean isWhole = random.nextBoolean();
        if (random.nextBoolean()) {
          deleteFile(rulesPath);
        }
        discardSelection(isWhole ? "" : directory, local);
      }
      case 12 -> moveExposedFile(random, directory + "/moved-" + step);
      default -> landChanges();
    }
  }

  private void moveExposedFile(Random random, String newPath) throws IOException {
    List<RepositoryPath> paths = runCommand(Workspace::getStatus).scan().exposedPaths();
    if (!paths.isEmpty()) {
      String path = paths.get(random.nextInt(paths.size())).toString();
      moveFile(path, newPath);
      privateFiles.put(newPath, requireNonNull(privateFiles.remove(path)));
    }
  }

  /** Discarding one side of a move is a deliberate deletion, so a move is discarded whole. */
  private void discardSelection(String path, Map<String, String> local) {
    boolean isWhole =
        path.isEmpty()
            || listChanges().stream().anyMatch(change -> change.matches("D .*/source.*"));
    discardPaths(isWhole ? "" : path);
    localLines.removeAll(collectLines(isWhole ? local : TestFiles.selectFiles(local, path)));
    assertThat(listChanges())
        .as("changes after %s", steps)
        .noneMatch(change -> isWhole || change.startsWith(path + "/", 2));
  }

  private void landChanges() {
    if (!listChanges().isEmpty()
        && land(createCommit("land " + steps.size())).result() instanceof LandResult.Landed) {
      landedLines.addAll(localLines);
      localLines.clear();
      assertThat(listChanges()).as("changes after %s", steps).isEmpty();
    }
  }

  private static String chooseSource(Random random, Map<String, String> files) {
    List<String> paths = files.keySet().stream().filter(path -> path.contains("/source")).toList();
    return paths.get(random.nextInt(paths.size()));
  }

  private static String getContent(Map<String, String> files, String path) {
    return requireNonNull(files.get(path)).substring("file:".length());
  }

  private static Set<String> collectLines(Map<String, String> files) {
    return files.values().stream()
        .flatMap(String::lines)
        .filter(line -> !line.contains("line of source"))
        .collect(Collectors.toSet());
  }
}
