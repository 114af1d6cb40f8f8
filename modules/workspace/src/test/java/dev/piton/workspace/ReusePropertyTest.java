package dev.piton.workspace;

import static dev.piton.workspace.TestFiles.EMPTY_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Revision;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.files.SystemCalls.Call;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random changes of main, job activity and faults to a workspace, and compares each
 * checkout with one model. The number of filler files selects the complete plan, the summary, or
 * the spare.
 */
class ReusePropertyTest extends WorkspaceFixture {
  private static final int ROUND_COUNT = 30;
  private static final List<String> PREFIXES = List.of("t0/m1", "t1/m2/d3");
  private static final String GIT_MARKER = "/.git/objects/pack";

  private final NavigableMap<String, String> main = new TreeMap<>();
  private Set<String> trackedPaths = Set.of();

  static Stream<Arguments> listCases() {
    return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 4))
        .boxed()
        .flatMap(
            seed -> Stream.of(0, 700, 2200).map(fillerCount -> Arguments.of(seed, fillerCount)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void everyPlanGivesTheModelsFiles(int seed, int fillerCount) throws IOException {
    Random random = new Random(seed);
    for (int index = 0; index < fillerCount; index++) {
      main.put(
          "t" + index % 3 + "/m" + index % 7 + "/d" + index % 5 + "/f" + index, "file:" + index);
    }
    for (String prefix : PREFIXES) {
      main.put(prefix + "/.editorconfig", "file:");
      TestFiles.generateFiles(random, 20)
          .forEach((path, value) -> main.put(prefix + "/" + path, value));
    }
    checkOut(Map.copyOf(main));
    for (int round = 0; round < ROUND_COUNT; round++) {
      trackedPaths = Set.copyOf(main.keySet());
      // Until a scan has recorded its fingerprints, a directory is listed whatever happens to it.
      waitForClockTick(getRoot().resolve(".piton/index"));
      assertThat(listChanges()).as("seed=%d round=%d", seed, round).isEmpty();
      for (int count = random.nextInt(3); count > 0; count--) {
        runJobAction(random);
      }
      for (int count = random.nextInt(4); count > 0; count--) {
        changeMain(random, round);
      }
      if (random.nextBoolean()) {
        PREFIXES.forEach(prefix -> main.put(prefix + "/version", "file:" + random.nextInt()));
      }
      repository.replaceFiles(Map.copyOf(main));
      checkRound(random, "seed=%d round=%d".formatted(seed, round));
    }
  }

  private void checkRound(Random random, String description) throws IOException {
    boolean keepsIgnored = random.nextInt(3) == 0;
    boolean isInPlace = random.nextInt(5) == 0;
    int faultKind = random.nextInt(4);
    int faultIndex = random.nextInt(faultKind == 0 ? 12 : 60);
    CheckoutRequest request =
        new CheckoutRequest(
            getRoot(), List.of(), Revision.main(), true, keepsIgnored, isInPlace, parent);
    Map<String, String> before = readFiles();
    Map<String, String> expected = computeExpectedFiles(before, keepsIgnored);
    boolean isComplete = false;
    try {
      Checkout.checkOut(repository, request, (_, _, _) -> {}, injectFault(faultKind, faultIndex));
      isComplete = true;
    } catch (Failpoint.Crash | SystemCallException | WorkspaceException e) {
      assertThat(faultKind).as("%s: %s", description, e).isLessThan(2);
      if (faultKind == 0 && !isInPlace && !keepsIgnored) {
        Map<String, String> actual = readFiles();
        // The untracked files outside an exchanged subtree are removed after the exchange.
        actual
            .entrySet()
            .removeIf(file -> !main.containsKey(file.getKey()) && isUntracked(file, before));
        assertThat(
                listDifferences(readFiles(), before).isEmpty()
                    || listDifferences(actual, main).isEmpty())
            .as("%s: a kill left %s", description, listDifferences(actual, main))
            .isTrue();
      }
    }
    if (!isComplete) {
      Checkout.checkOut(repository, request);
    }
    Map<String, String> actual = readFiles();
    if (isComplete || !keepsIgnored) {
      assertThat(listDifferences(actual, expected)).as(description).isEmpty();
    }
    if (isComplete && !keepsIgnored) {
      assertThat(getRoot().resolve(".piton/saved")).as(description).doesNotExist();
    }
  }

  private boolean isUntracked(Map.Entry<String, String> file, Map<String, String> before) {
    return !trackedPaths.contains(file.getKey())
        && file.getValue().equals(before.get(file.getKey()));
  }

  /** Kind 0 is a kill at a rename, and kind 1 one failed status of a file that main may change. */
  private static SystemCalls injectFault(int kind, int index) {
    AtomicInteger remainingCount = new AtomicInteger(index);
    return (call, first, second, third, fourth, fifth) -> {
      if (kind == 0
          && call != Call.CLOSE
          && remainingCount.addAndGet(call == Call.RENAMEAT2 ? -1 : 0) < 0) {
        throw new Failpoint.Crash();
      }
      if (kind == 1
          && call == Call.STATX
          && TestFiles.readDescriptorPath(first).toString().matches(".*/workspace/t.*/(a|a-b|b|c)")
          && remainingCount.getAndDecrement() == 0) {
        return -Errno.EIO;
      }
      return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
    };
  }

  private Map<String, String> computeExpectedFiles(
      Map<String, String> before, boolean keepsIgnored) {
    Map<String, String> expected = new TreeMap<>(main);
    before.forEach((path, value) -> {
      List<String> ancestors = listAncestors(path);
      boolean isKept =
          keepsIgnored
              && !trackedPaths.contains(path)
              && !main.containsKey(path)
              && main.subMap(path + "/", true, path + "0", false).isEmpty()
              && ancestors.stream()
                  .allMatch(ancestor ->
                      main.getOrDefault(ancestor, EMPTY_DIRECTORY).equals(EMPTY_DIRECTORY))
              && ancestors.stream()
                  .anyMatch(ancestor ->
                      before.containsKey(ancestor + GIT_MARKER)
                          || (path.endsWith(".o") && main.containsKey(ancestor + "/.gitignore")));
      if (isKept) {
        expected.put(path, value);
        ancestors.forEach(expected::remove);
      }
    });
    return expected;
  }

  private static List<String> listAncestors(String path) {
    return IntStream.range(0, path.length())
        .filter(index -> path.charAt(index) == '/')
        .mapToObj(index -> path.substring(0, index))
        .toList();
  }

  private static List<String> listDifferences(
      Map<String, String> actual, Map<String, String> expected) {
    return Stream.concat(actual.keySet().stream(), expected.keySet().stream())
        .distinct()
        .filter(path -> !Objects.equals(actual.get(path), expected.get(path)))
        .map(path -> path + " actual=" + actual.get(path) + " expected=" + expected.get(path))
        .toList();
  }

  private static String choosePath(Random random) {
    return PREFIXES.get(random.nextInt(PREFIXES.size()))
        + random
            .ints(1 + random.nextInt(3), 0, 4)
            .mapToObj(index -> "/" + List.of("a", "a-b", "b", "c").get(index))
            .collect(Collectors.joining());
  }

  private void changeMain(Random random, int round) {
    String path = choosePath(random);
    int kind = random.nextInt(8);
    String changedPath = kind < 2 ? path.substring(0, path.lastIndexOf('/')) + "/.gitignore" : path;
    main.remove(changedPath);
    main.subMap(changedPath + "/", true, changedPath + "0", false).clear();
    if (kind < 6) {
      listAncestors(changedPath).forEach(main::remove);
      main.put(
          changedPath,
          List.of(
                  "file:*.o",
                  "file:*.o",
                  "file:" + round,
                  "file:" + round,
                  "symlink:../b",
                  EMPTY_DIRECTORY)
              .get(kind));
    }
  }

  private void runJobAction(Random random) throws IOException {
    Path path = getRoot().resolve(choosePath(random));
    int kind = random.nextInt(9);
    // A job follows no symlink here, and stops at the first component that is no directory.
    Path directory = getRoot();
    for (Path name : getRoot().relativize(path)) {
      if (!Files.isDirectory(directory.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
        path = directory.resolve(name);
        break;
      }
      directory = directory.resolve(name);
    }
    boolean isBelowPrefix = !PREFIXES.contains(getRoot().relativize(directory).toString());
    switch (kind) {
      case 0 -> TestFiles.deleteTree(path);
      case 1, 2 -> TestFiles.writeFile(directory, "out/build.o", "output");
      case 3 -> TestFiles.writeFile(directory, "notes", "untracked");
      case 4 -> {
        TestFiles.deleteTree(path);
        Files.createSymbolicLink(path, Path.of("/absent"));
      }
      case 5 -> {
        TestFiles.deleteTree(path);
        Files.writeString(path, "edited");
      }
      case 6 -> {
        for (String name : isBelowPrefix ? TestFiles.listNames(directory) : List.<String>of()) {
          TestFiles.deleteTree(directory.resolve(name));
        }
      }
      case 7 -> {
        if (isBelowPrefix) {
          TestFiles.writeFile(directory, GIT_MARKER.substring(1), "objects");
          TestFiles.writeFile(directory, "library.c", "the only copy");
        }
      }
      default -> TestFiles.writeFile(directory, "build.o", "output");
    }
  }
}
