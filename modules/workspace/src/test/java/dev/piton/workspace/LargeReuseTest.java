package dev.piton.workspace;

import static dev.piton.workspace.TestFiles.listNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Revision;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.files.SystemCalls.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A workspace that is large enough for a plan of only its dirty directories, and for a spare. */
class LargeReuseTest extends WorkspaceFixture {
  private static final int FILE_COUNT = 2200;

  private final Map<String, String> files = new TreeMap<>();

  private static String getPath(int index) {
    return "t" + index % 3 + "/m" + index % 7 + "/d" + index % 5 + "/f" + index;
  }

  @BeforeEach
  void checkOutFiles() {
    for (int index = 0; index < FILE_COUNT; index++) {
      files.put(getPath(index), "file:" + index);
    }
    files.put("t0/large", "file:" + "0123456789".repeat(120_000));
    files.put("t1/module", "submodule:");
    checkOut(Map.copyOf(files));
  }

  private void checkOutMain(boolean isInPlace, SystemCalls calls) {
    Checkout.checkOut(
        repository,
        new CheckoutRequest(getRoot(), List.of(), Revision.main(), true, false, isInPlace, parent),
        (_, _, _) -> {},
        calls);
  }

  private void landScatteredEdits(String content) {
    files.putAll(Map.of(getPath(0), "file:" + content, getPath(1), "file:" + content));
    repository.replaceFiles(Map.copyOf(files));
  }

  private static SystemCalls observeCalls(Consumer<Call> observer) {
    return (call, first, second, third, fourth, fifth) -> {
      observer.accept(call);
      return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
    };
  }

  private Path findSpare() throws IOException {
    Path container = parent.resolve(listNames(parent).getFirst());
    return container.resolve(listNames(container).getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void resultIsTheChangesetWhateverHappenedToTheWorkspaceAndItsSpare(int seed) throws IOException {
    Random random = new Random(seed);
    landScatteredEdits("first");
    checkOutMain(false, SystemCalls.getNative());
    Object keptInode = Files.getAttribute(getRoot().resolve("t0/m0/d0/f105"), "unix:ino");
    for (int round = 0; round < 8; round++) {
      for (int count = random.nextInt(4); count > 0; count--) {
        String path = getPath(200 + random.nextInt(FILE_COUNT - 200));
        String directory = path.substring(0, path.lastIndexOf('/'));
        files.keySet().removeIf(other -> other.startsWith(path + "/") || other.equals(path));
        switch (random.nextInt(6)) {
          case 3 -> files.put(directory + "/" + random.nextInt(10) + "-added", "file:" + round);
          case 4 ->
              files
                  .keySet()
                  .removeIf(
                      other -> other.startsWith(directory + "/") && !directory.startsWith("t0"));
          case 0 -> files.put(path, "executable:" + round);
          case 1 -> files.put(path + "/new/below", "file:" + round);
          case 2 -> files.put(directory + "-new/a", "symlink:" + round);
          default -> {}
        }
      }
      repository.replaceFiles(Map.copyOf(files));
      for (Path root : List.of(getRoot(), findSpare())) {
        damageFiles(root, random);
      }

      checkOutMain(random.nextInt(4) == 0, observeCalls(call -> checkVisibleFiles(call)));

      assertThat(readFiles().equals(files)).as("seed=%d round=%d", seed, round).isTrue();
      assertThat(listChanges()).isEmpty();
      if (isSubstituted) {
        assertThat(TestFiles.readFiles(findSpare()).equals(files)).isTrue();
      }
      isSubstituted = false;
    }
    assertThat(Files.getAttribute(getRoot().resolve("t0/m0/d0/f105"), "unix:ino"))
        .isEqualTo(keptInode);
    assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
  }

  private boolean isSubstituted;

  private void checkVisibleFiles(Call call) {
    isSubstituted |=
        call == Call.RENAMEAT2 && Files.exists(getRoot().resolve(".piton/former-root"));
  }

  private static void damageFiles(Path root, Random random) throws IOException {
    String directory = "t" + (1 + random.nextInt(2)) + "/m" + random.nextInt(7);
    switch (random.nextInt(6)) {
      case 0 -> TestFiles.deleteTree(root.resolve(directory));
      case 1 -> TestFiles.writeFile(root, directory + "/untracked/file", "local");
      case 2 -> TestFiles.writeFile(root, "t0/large", "edited");
      case 3 -> TestFiles.deleteTree(root.resolve("t1/module"));
      case 4 -> TestFiles.writeFile(root, getPath(2 + random.nextInt(100)), "edited");
      default -> {}
    }
  }

  @Test
  void newSpareHasEveryFileOfTheResult() throws IOException {
    files.keySet().removeIf(path -> path.startsWith("t2/m3/"));
    files.put("t2/added/file", "file:added");
    landScatteredEdits("first");

    checkOutMain(false, SystemCalls.getNative());

    assertThat(readFiles().equals(files)).isTrue();
    assertThat(TestFiles.readFiles(findSpare()).equals(files)).isTrue();
    assertThat(findSpare().resolve("t2/m3")).doesNotExist();
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void editAfterThePlanIsNotLinkedIntoANewSpare() throws IOException {
    landScatteredEdits("first");
    AtomicBoolean isEdited = new AtomicBoolean();

    checkOutMain(
        false,
        observeCalls(call -> {
          try {
            // The staging container appears between the plan and the scan for the spare.
            if (call == Call.MKDIRAT && listNames(parent).size() > 1 && !isEdited.getAndSet(true)) {
              writeFile(getPath(104), "edited");
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }));

    assertThat(isEdited).isTrue();
    assertThat(readFiles().equals(files)).isTrue();
    assertThat(TestFiles.readFiles(findSpare()).equals(files)).isTrue();
  }

  @Test
  void laterCheckoutLinksOnlyWhatChanged() throws IOException {
    landScatteredEdits("first");
    checkOutMain(false, SystemCalls.getNative());
    landScatteredEdits("second");
    AtomicInteger linkCount = new AtomicInteger();

    checkOutMain(false, observeCalls(call -> linkCount.addAndGet(call == Call.LINKAT ? 1 : 0)));

    assertThat(linkCount.get()).isBetween(2, 10);
  }

  /** The workspace takes one status for each file, and its spare none. */
  @Test
  void laterCheckoutsReadEachFilesStatusOnce() throws IOException {
    AtomicInteger statusCount = new AtomicInteger();
    for (int round = 0; round < 3; round++) {
      waitForClockTick(getRoot().resolve(".piton/index"));
      landScatteredEdits("round" + round);
      statusCount.set(0);
      checkOutMain(false, observeCalls(call -> statusCount.addAndGet(call == Call.STATX ? 1 : 0)));
    }

    assertThat(statusCount.get()).isLessThan(3 * FILE_COUNT / 2);
  }

  @Test
  void spareFollowsAFileThatAnotherCommandFoundReplaced() throws IOException {
    landScatteredEdits("first");
    checkOutMain(false, SystemCalls.getNative());
    deleteFile(getPath(104));
    writeFile(getPath(104), "104");
    waitForClockTick(getRoot().resolve(getPath(104)));
    assertThat(listChanges()).isEmpty();
    landScatteredEdits("second");

    checkOutMain(false, SystemCalls.getNative());

    assertThat(Files.isSameFile(getRoot().resolve(getPath(104)), findSpare().resolve(getPath(104))))
        .isTrue();
  }

  @Test
  void checkoutBesideARemovedWorkspaceRemovesItsSpare() throws IOException {
    landScatteredEdits("first");
    checkOutMain(false, SystemCalls.getNative());
    Path spare = findSpare();
    CheckoutRequest sibling =
        new CheckoutRequest(parent.resolve("x"), toPaths("t0/m0"), Revision.main(), true, parent);
    Checkout.checkOut(repository, sibling);
    waitForClockTick(spare.resolve(".piton/retired"));

    TestFiles.deleteTree(getRoot());
    Checkout.checkOut(repository, sibling);

    assertThat(listNames(parent)).containsExactly("x");
  }

  @Test
  void fileThatIsWrittenIntoTheSubstituteIsSaved() throws IOException {
    landScatteredEdits("first");
    checkOutMain(false, SystemCalls.getNative());
    landScatteredEdits("second");
    Object rootInode = Files.getAttribute(getRoot(), "unix:ino");

    checkOutMain(
        false,
        observeCalls(call -> {
          try {
            if (call == Call.RENAMEAT2
                && !Files.getAttribute(getRoot(), "unix:ino").equals(rootInode)) {
              writeFile("t2/m6/d4/late", "the only copy");
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }));

    assertThat(getRoot().resolve(".piton/saved/1/t2/m6/d4/late")).hasContent("the only copy");
  }

  /** Only a rename changes what the path shows, so those are the calls that fail. */
  @ParameterizedTest
  @EnumSource
  void faultAtAnyRenameLeavesOneChangeset(Failpoint.Fault fault) throws IOException {
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      landScatteredEdits("old" + callIndex);
      checkOutMain(false, SystemCalls.getNative());
      Map<String, String> oldFiles = Map.copyOf(files);
      assertThat(readFiles().equals(oldFiles)).isTrue();
      landScatteredEdits("new" + callIndex);
      Failpoint failpoint = new Failpoint(fault, 0);
      AtomicInteger remainingCount = new AtomicInteger(callIndex);
      SystemCalls calls =
          (call, first, second, third, fourth, fifth) ->
              (remainingCount.addAndGet(call == Call.RENAMEAT2 ? -1 : 0) < 0
                      ? failpoint
                      : SystemCalls.getNative())
                  .invoke(call, first, second, third, fourth, fifth);

      wasReached = failpoint.runCommand(() -> checkOutMain(false, calls));

      Map<String, String> actual = readFiles();
      assertThat(actual.equals(oldFiles) || actual.equals(files))
          .as("rename=%d file_count=%d first=%s", callIndex, actual.size(), actual.get(getPath(0)))
          .isTrue();
    }
  }

  /** Gives every file its fingerprint, so that the next plan is a summary. */
  private void recordFingerprints() throws IOException {
    waitForClockTick(getRoot().resolve(".piton/index"));
    assertThat(listChanges()).isEmpty();
  }

  private void checkOutWithoutClean(SystemCalls calls) {
    Checkout.checkOut(
        repository,
        new CheckoutRequest(getRoot(), List.of(), Revision.main(), false, parent),
        (_, _, _) -> {},
        calls);
  }

  @Test
  void ignoreFileWithinASummarizedRunStillApplies() throws IOException {
    files.putAll(Map.of("t2/.editorconfig", "file:", "t2/.gitignore", "file:.env"));
    checkOut(Map.copyOf(files));
    recordFingerprints();
    writeFile("t2/m1/.env", "secret");

    checkOutKeepingIgnored(true);

    assertThat(getRoot().resolve("t2/m1/.env")).hasContent("secret");
  }

  @Test
  void cleanCheckoutEmptiesASubmodule() throws IOException {
    writeFile("t1/module/first", "local");
    checkOutMain(false, SystemCalls.getNative());
    checkOutMain(false, SystemCalls.getNative());
    recordFingerprints();
    writeFile("t1/module/second", "local");

    checkOutMain(false, SystemCalls.getNative());

    assertThat(getRoot().resolve("t1/module")).isEmptyDirectory();
  }

  @Test
  void cleanCheckoutRemovesASymlinkThatReplacedADirectory() throws IOException {
    recordFingerprints();
    deleteFile("t2/m3");
    Files.createSymbolicLink(getRoot().resolve("t2/m3"), parent);
    files.keySet().removeIf(path -> path.startsWith("t2/m3/"));
    repository.replaceFiles(Map.copyOf(files));

    checkOutMain(false, SystemCalls.getNative());

    assertThat(listChanges()).isEmpty();
  }

  @Test
  void spareLosesTheFilesOfADirectoryThatKeepsNone() throws IOException {
    files.putAll(Map.of("t2/m1/small/kept", "file:0", "t2/m1/small/old", "file:0"));
    checkOut(Map.copyOf(files));
    landScatteredEdits("first");
    checkOutMain(false, SystemCalls.getNative());
    files.remove("t2/m1/small/old");
    checkOut(Map.copyOf(files));
    recordFingerprints();
    files.put("t2/m1/small/kept", "file:1");
    landScatteredEdits("second");

    checkOutMain(false, SystemCalls.getNative());

    assertThat(TestFiles.readFiles(findSpare()).equals(files)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"notes", "t2/m6/d4/notes"})
  void fileThatIsWrittenIntoTheSpareIsSaved(String path) throws IOException {
    landScatteredEdits("first");
    checkOutWithoutClean(SystemCalls.getNative());
    TestFiles.writeFile(findSpare(), path, "the only copy");
    // The exchange of another root ends the ownership, after which a sibling removes a plain spare.
    Files.delete(getRoot().resolve(".piton/spare-owner"));
    landScatteredEdits("second");

    assertThatThrownBy(() -> checkOutWithoutClean(SystemCalls.getNative()))
        .hasMessageContaining(".piton/saved");

    assertThat(TestFiles.readFiles(getRoot().resolve(".piton/saved/1")))
        .isEqualTo(Map.of(path, "file:the only copy"));
  }

  @Test
  void spareThatLostFilesSavesNothing() throws IOException {
    landScatteredEdits("first");
    checkOutWithoutClean(SystemCalls.getNative());
    TestFiles.deleteTree(findSpare().resolve("t2/m3"));
    landScatteredEdits("second");

    checkOutWithoutClean(SystemCalls.getNative());

    assertThat(readFiles().equals(files)).isTrue();
    assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
  }

  @Test
  void failedStatusIsNoAbsence() throws IOException {
    files.put("t2/m1/small/old", "file:0");
    files.put("t2/m1/small/kept", "file:0");
    checkOut(Map.copyOf(files));
    recordFingerprints();
    files.remove("t2/m1/small/old");
    repository.replaceFiles(Map.copyOf(files));
    AtomicInteger statusCount = new AtomicInteger();
    // The comparison reads the directory and its two files, and the plan then the outgoing one.
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) ->
            call == Call.STATX
                    && TestFiles.readDescriptorPath(first).endsWith("small")
                    && statusCount.incrementAndGet() > 4
                ? -Errno.EIO
                : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);

    assertThatThrownBy(() -> checkOutMain(false, calls)).hasMessageContaining("input/output error");

    assertThat(listChanges()).isEmpty();
  }

  @Test
  void diskThatFillsBehindTheSubstituteLeavesTheNewChangeset() throws IOException {
    landScatteredEdits("first");
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) ->
            call == Call.RENAMEAT2
                    && TestFiles.readDescriptorPath(first).toString().contains("/installing/")
                ? -Errno.ENOSPC
                : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);

    assertThatThrownBy(() -> checkOutMain(false, calls)).hasMessageContaining("no space");

    assertThat(readFiles().equals(files)).isTrue();
    assertThat(listChanges()).isEmpty();
    assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void landedEditIsNotSavedFromASpareWhoseDirectoriesChanged(boolean hasForeignFile)
      throws Exception {
    landScatteredEdits("first");
    checkOutWithoutClean(SystemCalls.getNative());
    writeFile(getPath(104), "edited");
    files.put(getPath(104), "file:edited");
    land(createCommit("edit"));
    runShell("chmod -R u+r ..");
    landScatteredEdits("second");

    if (hasForeignFile) {
      TestFiles.writeFile(findSpare(), "notes", "");
      assertThatThrownBy(() -> checkOutWithoutClean(SystemCalls.getNative()))
          .hasMessageContaining(".piton/saved");
      assertThat(TestFiles.readFiles(getRoot().resolve(".piton/saved")))
          .containsOnlyKeys("1/notes");
    } else {
      checkOutWithoutClean(SystemCalls.getNative());
      assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
    }
  }

  @Test
  void newWorkspaceGetsNothingFromTheSpareOfADeletedOne() throws IOException {
    landScatteredEdits("first");
    checkOutWithoutClean(SystemCalls.getNative());
    TestFiles.writeFile(findSpare(), "notes", "");
    TestFiles.deleteTree(getRoot());

    checkOutWithoutClean(SystemCalls.getNative());

    assertThat(listNames(parent)).containsExactly("workspace");
  }
}
