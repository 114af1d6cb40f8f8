package dev.piton.systemtests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Decides whether this machine can run the tests of mounts. */
public final class MountSupport {
  private MountSupport() {}

  /**
   * Skips the test unless root runs it on a kernel and a file system that offer what mounts need.
   */
  public static void assumeMountsAreAvailable() throws IOException {
    String[] release = System.getProperty("os.version").split("\\D", -1);
    assumeTrue(
        Integer.parseInt(release[0]) * 1000 + Integer.parseInt(release[1]) >= 6015,
        "mounts need Linux 6.15");
    assumeTrue(
        Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)
            && Files.isWritable(Path.of("/dev/fuse")),
        "mounts need root and /dev/fuse");
    assumeTrue(
        Files.exists(Distribution.getHome().resolve("libexec/piton-mount-helper")),
        "the mount helper was not built");
    try (ScratchDirectory scratch = ScratchDirectory.create()) {
      CommandResult probe =
          TestCommand.of(
                  "unshare",
                  "--mount",
                  "--propagation=private",
                  "--pid",
                  "--fork",
                  "sh",
                  "-c",
                  "mkdir l u w && mount -t overlay -o lowerdir=l,upperdir=u,workdir=w,redirect_dir=on probe l && : <>/dev/fuse")
              .inDirectory(scratch.getPath())
              .run();
      assumeTrue(probe.exitCode() == 0, "this machine cannot mount: " + probe.stderr());
    }
  }
}
