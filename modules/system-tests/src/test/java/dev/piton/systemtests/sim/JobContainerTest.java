package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobContainerTest {
  private static final String JOB_SCRIPT =
      "echo $$; ls -A /dev/shm /tmp/left-over 2>/dev/null; touch /tmp/left-over /dev/shm/left-over output; sleep 600 & exit 3";

  @TempDir Path directory;

  /** Whether {@code unshare}, run after {@code prefix}, can create what a container needs. */
  static boolean canCreateNamespaces(String... prefix) {
    List<String> command = new ArrayList<>(List.of(prefix));
    command.addAll(
        List.of("unshare", "--map-root-user", "--pid", "--fork", "--mount-proc", "true"));
    return TestCommand.of("env", command.toArray()).run().exitCode() == 0;
  }

  @ParameterizedTest
  @ValueSource(strings = {"env", "setpriv --reuid=65534 --regid=65534 --clear-groups"})
  void jobSeesNothingOfAnEarlierJob(String prefix) throws IOException {
    assumeTrue(canCreateNamespaces(prefix.split(" ", -1)));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    Path tool =
        Files.copy(
            Distribution.getExecutable().resolveSibling("../libexec/piton-container"),
            directory.resolve("tool"));
    List<Object> arguments = new ArrayList<>(List.of(prefix.split(" ", -1)));
    arguments.addAll(List.of(tool, directory, "--", "/bin/sh", "-c", JOB_SCRIPT));

    for (int index = 0; index < 2; index++) {
      assertThat(
              TestCommand.of("env", arguments.toArray())
                  .inDirectory(directory)
                  .run()
                  .assertExitCode(3)
                  .getStdout())
          .isEqualTo("1\n/dev/shm:\n");
      assertThat(Files.deleteIfExists(directory.resolve("output"))).isTrue();
    }
  }
}
