package dev.piton.systemtests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.cluster.NodeLauncher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The distribution of this checkout, which is built once if it is stale. */
public final class Distribution {
  private static final Path CHECKOUT =
      Path.of(System.getProperty("piton.checkout", "../..")).toAbsolutePath().normalize();
  private static boolean isBuilt;

  private Distribution() {}

  public static Path getCheckout() {
    return CHECKOUT;
  }

  public static synchronized Path getHome() {
    if (!isBuilt) {
      TestCommand.of(CHECKOUT.resolve("scripts/build"), "--if-stale")
          .withTimeout(Duration.ofMinutes(15))
          .runSuccessfully();
      isBuilt = true;
    }
    return CHECKOUT.resolve("target/piton");
  }

  /** Builds the previous release once. Skips the test if the Git history lacks its commit. */
  public static Path getPreviousExecutable() {
    Path script = CHECKOUT.resolve("scripts/build-previous-release");
    String commit = TestCommand.of(script, "--commit").runSuccessfully().getStdout().strip();
    assumeTrue(
        TestCommand.of("git", "-C", CHECKOUT, "cat-file", "-e", commit).run().exitCode() == 0,
        "the Git history lacks commit=" + commit);
    return Path.of(
        TestCommand.of(script)
            .withTimeout(Duration.ofMinutes(15))
            .runSuccessfully()
            .getStdout()
            .strip());
  }

  /** Returns a launcher of nodes with {@link #getShortLivedOptions}. */
  public static NodeLauncher createLauncher() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.put("PITON_JAVA_OPTIONS", getShortLivedOptions());
    return new NodeLauncher(getExecutable(), environment);
  }

  /**
   * Returns the JVM options of a small machine, which save a third of a short-lived cluster's CPU
   * time; see journal/flaky-tests.md.
   */
  static String getShortLivedOptions() {
    Path directory = getHome().resolve("lib/jvm");
    String options =
        "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors());
    // The launcher splits the options at whitespace.
    return directory.toString().contains(" ")
        ? options
        : "%s @%2$s/few-cores.options @%2$s/resident-few-cores.options -XX:-UseTransparentHugePages"
            .formatted(options, directory);
  }

  public static Path getExecutable() {
    return getHome().resolve("bin/piton");
  }
}
