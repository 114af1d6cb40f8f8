package dev.piton.sim.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.git.JgitEnvironment;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.bench.CheckoutBenchmark.Method;
import dev.piton.sim.generate.RepositoryGenerator;
import dev.piton.sim.generate.RepositoryShape;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Git peers on a small repository, and shows that the benchmark's checks can fail. */
@Timeout(60)
class PeersTest {
  static {
    JgitEnvironment.install(1);
  }

  private static final Duration DURATION = Duration.ofMillis(300);

  @TempDir static Path sourceDirectory;
  @TempDir Path workDirectory;

  @BeforeAll
  static void generateRepository() throws IOException {
    RepositoryGenerator.generate(
        sourceDirectory.resolve("repo.git"), RepositoryShape.ofScale(1, 0.005, true));
  }

  private GitOrigin createOrigin() throws IOException, InterruptedException {
    return GitOrigin.create(sourceDirectory.resolve("repo.git"), workDirectory);
  }

  @Test
  void everyCheckoutPeerWritesTheFilesOfItsJob() throws Exception {
    GitOrigin origin = createOrigin();
    List<CheckoutJob> jobs = CheckoutJob.drawJobs(origin.directory(), 1);
    CheckoutBenchmark checkouts = new CheckoutBenchmark(workDirectory);

    Comparison comparison =
        checkouts.compareMethods(
            List.of(CheckoutBenchmark.createTarMethod(origin, jobs)), origin, jobs, 1);

    assertThat(comparison.figures())
        .extracting(Figure::method)
        .containsExactly("tar", "git_mirror", "git_sparse_clone", "tar");
    Figure mirror = comparison.figures().get(1);
    assertThat(mirror.pitonRatio())
        .isEqualTo(comparison.figures().getFirst().value() / mirror.value());
    assertThat(ColdHostBenchmark.measureSparseClones(origin, checkouts, jobs).value())
        .isPositive()
        .isFinite();
  }

  @Test
  void checkoutWithAnExtraFileFails() throws Exception {
    GitOrigin origin = createOrigin();
    List<CheckoutJob> jobs = CheckoutJob.drawJobs(origin.directory(), 1);
    Method tar = CheckoutBenchmark.createTarMethod(origin, jobs);
    Method faulty =
        new Method(
            "faulty",
            origin.commands(),
            true,
            ".",
            job ->
                Commands.buildCommand(
                    tar.commandFactory().apply(job), "sh", "-c", "\"$@\" && touch extra", "sh"));

    assertThatThrownBy(
            () -> new CheckoutBenchmark(workDirectory).timeCheckout(faulty, jobs.getFirst()))
        .hasMessageContaining("method=faulty gave wrong files");
  }

  @Test
  void bothLandPeersKeepEveryAcknowledgedLand() throws Exception {
    GitOrigin origin = createOrigin();
    try (LandTarget queue = new FastImportQueue(origin);
        LandTarget pushes = new PushRetryLoop(origin, 3)) {
      for (LandTarget target : List.of(queue, pushes)) {
        assertThat(new LandLoad(target, "lands", 3).measureCheckedRate("git", DURATION).value())
            .isPositive();
      }
    }
  }

  @Test
  void acknowledgedLandThatIsMissingFromMainFails() throws Exception {
    assertLandsFail(
        edit -> new LandTarget.Edit(0, "other", edit.path(), edit.content()),
        "main differs from the acknowledged lands");
  }

  @Test
  void landWithWrongContentFails() throws Exception {
    assertLandsFail(
        edit -> new LandTarget.Edit(0, edit.key(), edit.path(), new byte[1]),
        "differs from the last acknowledged contents");
  }

  private void assertLandsFail(UnaryOperator<LandTarget.Edit> corruption, String expectedMessage)
      throws Exception {
    try (LandTarget target =
        new CorruptingTarget(new FastImportQueue(createOrigin()), corruption)) {
      assertThatThrownBy(() -> new LandLoad(target, "lands", 1).measureCheckedRate("git", DURATION))
          .hasMessageContaining(expectedMessage);
    }
  }

  /** Acknowledges each edit, but lands its corrupted form. */
  private record CorruptingTarget(LandTarget target, UnaryOperator<Edit> corruption)
      implements LandTarget {
    @Override
    public String landEdit(Edit edit, long deadlineNanos) throws IOException, InterruptedException {
      target.landEdit(corruption.apply(edit), deadlineNanos);
      return edit.key();
    }

    @Override
    public void visitReceipts(Consumer<String> visitor) throws IOException, InterruptedException {
      target.visitReceipts(visitor);
    }

    @Override
    public long digestDirectory(String path) throws IOException, InterruptedException {
      return target.digestDirectory(path);
    }

    @Override
    public void close() throws IOException {
      target.close();
    }
  }
}
