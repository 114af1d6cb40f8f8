package dev.piton.systemtests.harness;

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

  public static Path getExecutable() {
    return getHome().resolve("bin/piton");
  }
}
