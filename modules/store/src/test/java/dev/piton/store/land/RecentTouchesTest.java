package dev.piton.store.land;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentTouchesTest {
  private static final List<RepositoryPath> UNTOUCHED = List.of(RepositoryPath.of("untouched"));

  private final RecentTouches touches = new RecentTouches(0);

  private void addFiles(int fileCount, long sequence) {
    touches.addPaths(createPaths("d" + sequence, fileCount), sequence);
  }

  private static List<RepositoryPath> createPaths(String directory, int fileCount) {
    return IntStream.range(0, fileCount)
        .mapToObj(index -> RepositoryPath.of(directory + "/f" + index))
        .sorted()
        .toList();
  }

  @Test
  void checksLargeLandAgainstLaterTouchesOnly() {
    addFiles(1, 1);
    addFiles(1, 2);

    assertThat(touches.mayConflict(createPaths("d1", 1000), 0)).isTrue();
    assertThat(touches.mayConflict(createPaths("d1", 1000), 1)).isFalse();
    assertThat(touches.mayConflict(createPaths("d2/f0", 1000), 1)).isTrue();
    assertThat(touches.countPathsAfter(1)).isEqualTo(1);
  }

  @Test
  void keepsTouchesThatLandInPreparationNeeds() {
    for (long sequence = 1; sequence <= 4; sequence++) {
      addFiles(10_000, sequence);
      touches.dropOldTouches(sequence, () -> 0);
    }

    assertThat(touches.mayConflict(UNTOUCHED, 0)).isFalse();
    assertThat(touches.mayConflict(List.of(RepositoryPath.of("d1/f7/below")), 0)).isTrue();
    assertThat(touches.mayConflict(List.of(RepositoryPath.of("d1")), 1)).isFalse();
  }

  @Test
  void suspectsEveryLandCheckedBeforeDroppedTouches() {
    for (long sequence = 1; sequence <= 2; sequence++) {
      addFiles(10_000, sequence);
      touches.dropOldTouches(sequence, () -> Long.MAX_VALUE);
    }

    assertThat(touches.mayConflict(UNTOUCHED, 0)).isTrue();
    assertThat(touches.mayConflict(UNTOUCHED, 1)).isFalse();
    assertThat(touches.mayConflict(List.of(RepositoryPath.of("d2")), 1)).isTrue();
  }

  @Test
  void forgetsTouchesAtMemoryLimit() {
    addFiles(400_000, 1);

    assertThat(touches.mayConflict(UNTOUCHED, 0)).isTrue();
    assertThat(touches.mayConflict(UNTOUCHED, 1)).isFalse();
  }
}
