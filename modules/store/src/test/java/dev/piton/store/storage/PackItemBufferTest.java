package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.pack.PackItem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackItemBufferTest {
  private static ObjectId createId(int index) {
    return StoredObject.create(ObjectKind.BLOB, ("blob " + index).getBytes(UTF_8)).id();
  }

  @Test
  void versionsOfLongPathsStayAdjacentAndFitInOneRun() {
    List<List<ObjectId>> runs = new ArrayList<>();
    PackItemBuffer buffer = new PackItemBuffer(1 << 20, runs::add);
    for (int version = 0; version < 2; version++) {
      for (int file = 0; file < 1000; file++) {
        RepositoryPath path = RepositoryPath.of("é/".repeat(1300) + file);
        buffer.addItem(new PackItem(createId(2 * file + version), path, 0, version));
      }
    }
    buffer.flush();

    assertThat(runs).hasSize(1);
    for (int file = 0; file < 1000; file++) {
      assertThat(runs.getFirst().indexOf(createId(2 * file)))
          .isEqualTo(runs.getFirst().indexOf(createId(2 * file + 1)) + 1);
    }
  }

  @Test
  void pathsCountTowardTheLimit() {
    List<List<ObjectId>> runs = new ArrayList<>();
    PackItemBuffer buffer = new PackItemBuffer(100_000, runs::add);
    for (int index = 0; index < 1000; index++) {
      buffer.addItem(
          new PackItem(createId(index), RepositoryPath.of("a".repeat(250) + index), 0, 0));
    }
    buffer.flush();

    assertThat(runs).allMatch(run -> run.size() <= 100_000 / 450);
    assertThat(runs.stream().flatMap(List::stream).distinct()).hasSize(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 1024, 1025, 4000})
  void digestFilterHasNoFalseNegativeAndFewFalsePositives(int objectCount) {
    DigestFilter filter = new DigestFilter(8192);
    IntStream.range(0, objectCount).forEach(index -> filter.addObject(createId(index)));
    Predicate<ObjectId> isAdded = filter.toPredicate();

    assertThat(IntStream.range(0, objectCount)).allMatch(index -> isAdded.test(createId(index)));
    assertThat(IntStream.range(-10_000, 0).filter(index -> isAdded.test(createId(index))).count())
        .isLessThan(50);
  }
}
