package dev.piton.systemtests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.time.Duration;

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

  public static Path getExecutable() {
    return getHome().resolve("bin/piton");
  }
}
