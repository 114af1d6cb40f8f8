package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.PitonException;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lands random edits, moves, masks and build outputs under random rules and selections. A land adds
 * exactly what Git stores unconverted, loses no file that the user kept, and stops only for a
 * cause.
 */
class GitAgreementPropertyTest extends WorkspaceFixture {
  private static final List<String> DIRECTORIES =
      List.of("app/src", "app/tools", "app/src/deep", "lib");
  private static final List<String> TARGETS =
      List.of(
          "app/moved",
          "app/build",
          "app/build/old",
          "app/private",
          "app/vault",
          "other",
          "lib/moved");

  /** Each file's first line names it, so the model follows it through moves and edits. */
  private final Map<String, String> baseFiles = new TreeMap<>();

  private final Set<String> deletedNames = new HashSet<>();
  private final List<String> steps = new ArrayList<>();
  private final Set<String> maskedPaths = new HashSet<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("piton.seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void landsWhatGitWouldOrStops(int seed) throws Exception {
    Random random = new Random(seed * 7919L);
    String checkedOutPath = random.nextBoolean() ? "" : "app";
    String landedPath = random.nextInt(3) == 0 ? "app/src" : "";
    createRepository(random, checkedOutPath);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      applyStep(random);
    }
    writeFile("app/src/marker", "an edit, so that the land is not empty");

    Map<String, String> expected = new TreeMap<>(baseFiles);
    Set<String> convertedPaths = new TreeSet<>();
    expected
        .keySet()
        .removeIf(path -> isWithin(path, checkedOutPath) && isWithin(path, landedPath));
    for (String path : listFilesWithGit()) {
      if (isWithin(path, checkedOutPath) && isWithin(path, landedPath)) {
        expected.put(path, "file:" + Files.readString(getRoot().resolve(path)));
        if (!expected.get(path).equals(baseFiles.get(path))
            && !runGit("hash-object", path).equals(runGit("hash-object", "--no-filters", path))) {
          convertedPaths.add(path);
        }
      }
    }
    Set<String> lostNames = collectNames(baseFiles);
    lostNames.removeAll(collectNames(expected));
    lostNames.removeAll(deletedNames);
    String context =
        "seed=%d steps=%s lost=%s converted=%s".formatted(seed, steps, lostNames, convertedPaths);

    try {
      land(createCommitOf("m", landedPath));
    } catch (PitonException | WorkspaceException e) {
      assertThat(lostNames.size() + convertedPaths.size()).as("%s: %s", context, e).isPositive();
      assertThat(readMainFiles()).isEqualTo(baseFiles);
      return;
    }
    assertThat(lostNames).as(context).isEmpty();
    assertThat(convertedPaths).as(context).isEmpty();
    assertThat(readMainFiles()).as(context).isEqualTo(expected);
  }

  private void createRepository(Random random, String checkedOutPath) throws Exception {
    for (String directory : DIRECTORIES) {
      for (int index = 1 + random.nextInt(3); index > 0; index--) {
        String name = "f" + baseFiles.size();
        baseFiles.put(directory + "/" + name + ".txt", "file:" + createContent(name));
      }
    }
    baseFiles.put(".gitignore", "file:# rules\nbuild/\nout/\n");
    Path home = parent.resolve("home");
    environment.put("HOME", home.toString());
    String filter = "[filter \"crypt\"]\n\tclean = tr a-z A-Z\n";
    TestFiles.writeFile(home, "rules", "private/\n*.env\n");
    TestFiles.writeFile(home, "included", "[core]\nexcludesFile = ~/rules\n");
    switch (random.nextInt(4)) {
      case 0 -> TestFiles.writeFile(home, ".config/git/ignore", "private/\n*.env\n");
      case 1 -> filter += "[include]\n\tpath = included\n";
      case 2 -> filter += "[core]\n\tautocrlf = input\n";
      default -> {}
    }
    TestFiles.writeFile(home, ".gitconfig", filter);
    String attributes = "**/vault/** filter=crypt\n*.bat text\n";
    if (random.nextBoolean()) {
      baseFiles.put(".gitattributes", "file:# attributes\n" + attributes);
    } else {
      TestFiles.writeFile(home, ".config/git/attributes", attributes);
    }
    checkOut(baseFiles, checkedOutPath);
    waitForClockTick();
    runGit("init", "--quiet", "--template=");
    runGit("add", "--force", "--", ".", ":!.piton");
  }

  private void applyStep(Random random) throws Exception {
    List<String> paths =
        baseFiles.keySet().stream()
            .filter(path -> path.endsWith(".txt") && Files.isRegularFile(getRoot().resolve(path)))
            .toList();
    if (paths.isEmpty()) {
      return;
    }
    String path = paths.get(random.nextInt(paths.size()));
    String directory = path.substring(0, path.lastIndexOf('/'));
    String name = path.substring(directory.length() + 1);
    String target = TARGETS.get(random.nextInt(TARGETS.size()));
    int kind = random.nextInt(8);
    steps.add(kind + ":" + path + ":" + target);
    switch (kind) {
      case 0, 1 -> {
        for (String source : kind == 1 ? paths : List.<String>of()) {
          writeFile("app/out/lib/" + source, Files.readString(getRoot().resolve(source)));
        }
        deletedNames.add(Files.readAllLines(getRoot().resolve(path)).getFirst());
        deleteFile(path);
      }
      case 2, 3 -> {
        String newPath = target + "/" + (kind == 2 ? name : "renamed-" + name);
        moveFile(path, newPath);
        editFile(newPath, random.nextInt(kind == 2 ? 3 : 2));
      }
      case 4, 5 -> {
        if (!Files.exists(getRoot().resolve(target), LinkOption.NOFOLLOW_LINKS)
            && !isWithin(target, directory)
            && maskedPaths.stream().noneMatch(masked -> isWithin(masked, directory))) {
          moveFile(directory, target);
          editFile(target + "/" + name, random.nextInt(3));
        }
      }
      case 6 -> {
        maskWithPipe(path);
        maskedPaths.add(path);
      }
      default ->
          writeFile(
              target + "/new" + List.of(".env", ".bat", ".c").get(random.nextInt(3)),
              random.nextBoolean() ? "new\n" : "new\r\n");
    }
  }

  /** {@code kind} is 0 for no edit, 1 for one in place, and 2 for one that replaces the inode. */
  private void editFile(String path, int kind) throws IOException {
    String content = Files.readString(getRoot().resolve(path));
    if (kind == 2) {
      deleteFile(path);
    }
    if (kind > 0) {
      writeFile(path, content + "edited\n");
    }
  }

  /** Returns the regular files that {@code git add --all} takes. */
  private List<String> listFilesWithGit() throws Exception {
    // Git needs the rule files that a sparse workspace lacks.
    List<String> addedPaths = new ArrayList<>();
    for (String name : List.of(".gitignore", ".gitattributes")) {
      if (baseFiles.containsKey(name) && !Files.exists(getRoot().resolve(name))) {
        String exclude = name.equals(".gitignore") ? "exclude" : "attributes";
        TestFiles.writeFile(
            parent, "git/info/" + exclude, baseFiles.get(name).substring("file:".length()));
      }
    }
    runGit("ls-files", "--cached", "--others", "--exclude-standard", "--exclude=.piton")
        .lines()
        .filter(path -> Files.isRegularFile(getRoot().resolve(path)))
        .forEach(addedPaths::add);
    return addedPaths;
  }

  private static String createContent(String name) {
    return IntStream.range(0, 12)
        .mapToObj(line -> name + " line " + line + "\n")
        .collect(Collectors.joining());
  }

  private static Set<String> collectNames(Map<String, String> files) {
    return files.values().stream()
        .map(content -> content.substring("file:".length()).lines().findFirst().orElse(""))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean isWithin(String path, String directory) {
    return directory.isEmpty() || path.startsWith(directory + "/");
  }
}
