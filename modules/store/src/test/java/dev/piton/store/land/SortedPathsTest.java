package dev.piton.store.land;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.RepositoryPath;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class SortedPathsTest {
  @Provide
  Arbitrary<List<RepositoryPath>> sortedPaths() {
    return Arbitraries.of("a", "a-x", "a.b", "b", "c")
        .list()
        .ofMaxSize(4)
        .map(names -> RepositoryPath.parseSelector(String.join("/", names)))
        .withoutEdgeCases()
        .set()
        .ofMaxSize(5)
        .map(paths -> paths.stream().sorted().toList());
  }

  @Property(seed = "20270108", tries = 5000)
  void agreesWithComparisonOfAllPairs(
      @ForAll("sortedPaths") List<RepositoryPath> left,
      @ForAll("sortedPaths") List<RepositoryPath> right) {
    boolean expected =
        left.stream()
            .anyMatch(path ->
                right.stream().anyMatch(other -> path.isWithin(other) || other.isWithin(path)));

    assertThat(SortedPaths.hasOverlap(left, right)).isEqualTo(expected);
  }
}
