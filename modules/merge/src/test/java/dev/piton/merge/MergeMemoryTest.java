package dev.piton.merge;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.merge.Fixtures.copyFile;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.RequestContext;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebase reserves memory for every list of files that it holds, whichever side has them. */
class MergeMemoryTest extends MergeTestBase {
  private static final int FILE_COUNT = 8000;

  private final ChangesetId base = landFiles(writeText("d/first", TEXT));

  /** A budget in which no reservation can grow, so the rebase must start again. */
  private static final class ContendedBudget implements RequestContext {
    long lastReservedBytes;
    boolean isHeld;

    @Override
    public Deadline getDeadline() {
      return Deadline.after(TIMEOUT);
    }

    @Override
    public Reservation reserveMergeMemory(long sizeBytes) {
      assertThat(isHeld).as("a reservation is held during a wait").isFalse();
      isHeld = true;
      lastReservedBytes = sizeBytes;
      return () -> isHeld = false;
    }

    @Override
    public boolean tryGrowMergeMemory(long sizeBytes) {
      return false;
    }
  }

  @Test
  void reservesForTheSearchForARename() {
    ChangesetId draft = createDraft(base, writeText("d/first", editText("2 draft")));
    landFiles(createEdits("other", path -> writeText(path, "")));
    landFiles(deleteFile("d/first"), writeText("moved", TEXT));

    assertThat(showFiles(runReserved(3 << 20, () -> rebaseDraft(draft))).getFirst().path())
        .hasToString("moved");
  }

  @Test
  void reservesForADirectoryThatMainRemoved() {
    ChangesetId draft =
        createDraft(
            landFiles(createEdits("e", path -> writeText(path, ""))), writeText("e/new", ""));
    landFiles(createEdits("e", FileEdit::deleteFile));

    assertThat(runReserved(10 << 20, () -> listConflicts(draft))).isEmpty();
  }

  @Test
  void reservesForAdditionsToAMovedDirectory() {
    ChangesetId draft = createDraft(base, deleteFile("d/first"), copyFile("d/first", "e/f", TEXT));
    landFiles(createEdits("d", path -> writeText(path, "")));

    assertThat(runReserved(8 << 20, () -> listConflicts(draft))).hasSize(FILE_COUNT);
  }

  @Test
  void reservesForADirectoryThatAResolutionReplaces() {
    ChangesetId draft = createDraft(base, writeText("e", ""));
    ChangesetId upper = createDraft(draft, writeText("upper", ""));
    landFiles(createEdits("e", path -> writeText(path, "")));

    landDraft(runReserved(8 << 20, () -> rebaseDraft(draft, writeText("e", ""))));
    landFiles(writeText("other", ""));
    assertThat(getParent(runReserved(8 << 20, () -> rebaseDraft(upper)))).isEqualTo(readTip());
  }

  @Test
  void reservesForTheDirectoriesOfADeepPath() {
    ChangesetId draft = createDraft(base, writeText("deep/".repeat(800) + "f", ""));
    landFiles(writeText("other", ""));

    assertThat(runReserved(4 << 20, () -> listConflicts(draft))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesForOneDraftOfAStackAtATime(boolean isLanded) {
    ChangesetId lower = base;
    for (String directory : List.of("a", "b", "c", "e")) {
      lower = createDraft(lower, createEdits(directory, path -> writeText(path, "")));
    }
    ChangesetId upper = createDraft(lower, writeText("upper", ""));
    if (isLanded) {
      landDraft(lower);
    }
    landFiles(writeText("other", ""));

    assertThat(runReserved(8 << 20, () -> listConflicts(upper))).isEmpty();
  }

  @Test
  void traceHoldsOnlyTwoCopiesOfAFile() {
    RepositoryPath source = RepositoryPath.of("d/first");
    FileEdit[] edits = createEdits("e", path -> copyFile("d/first", path, ""));
    edits[0] = deleteFile("d/first");

    Changeset changeset = repository.readChangeset(landFiles(edits));

    RecordedRenames records =
        RecordedRenames.readRecords(
            repository,
            changeset,
            RecordedRenames.findFiles(repository, changeset, Set.of(source)));

    assertThat(records.ambiguousPaths()).containsExactly(source);
    assertThat(records.copySources()).hasSize(2);
  }

  private static FileEdit[] createEdits(String directory, Function<String, FileEdit> factory) {
    return IntStream.range(0, FILE_COUNT)
        .mapToObj(index -> factory.apply(directory + "/" + index))
        .toArray(FileEdit[]::new);
  }

  private static <T> T runReserved(long minBytes, Supplier<T> rebase) {
    ContendedBudget budget = new ContendedBudget();
    T result = ScopedValue.where(RequestContext.CURRENT, budget).call(rebase::get);
    assertThat(budget.lastReservedBytes).isBetween(minBytes, 4 * minBytes);
    assertThat(budget.isHeld).isFalse();
    return result;
  }
}
