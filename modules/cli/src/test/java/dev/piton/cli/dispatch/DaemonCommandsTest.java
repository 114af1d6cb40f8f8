package dev.piton.cli.dispatch;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DaemonCommandsTest {
  /** A command that the launcher does not list starts a JVM each time. */
  @Test
  void launcherRelaysEveryReadReviewAndWorkspaceCommand() throws IOException {
    String source = Files.readString(Path.of("../../launcher/main.c"));
    int start = source.indexOf("DAEMON_COMMANDS[]");
    List<String> relayed =
        Pattern.compile("\"([a-z-]+)\"")
            .matcher(source.substring(start, source.indexOf(';', start)))
            .results()
            .map(match -> match.group(1))
            .toList();

    assertThat(CommandRegistry.getNames())
        .containsAll(relayed)
        .filteredOn(name ->
            requireNonNull(CommandRegistry.findFactory(name))
                .get()
                .getClass()
                .getPackageName()
                .matches(".*\\.(read|review|workspace)"))
        .isSubsetOf(relayed);
  }
}
