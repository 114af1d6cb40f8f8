package dev.piton.cli.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cli.hosted.HostedCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The launcher's lists of commands agree with the Java code. */
class LauncherCommandsTest {
  private static List<String> readList(String fileName, String name) throws IOException {
    String source = Files.readString(Path.of("../../launcher", fileName));
    String list = source.replaceAll("(?s).*?" + name + "\\[] = \\{(.*?)}.*", "$1");
    return Pattern.compile("\"(.*?)\"")
        .matcher(list)
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  @Test
  void listedCommandsExist() throws IOException {
    // Without a host, the daemon runs a hosted command. It cannot serve a mount.
    List<String> daemonCommands = readList("main.c", "DAEMON_COMMANDS");
    assertThat(HostedCommands.getNames())
        .filteredOn(name -> !daemonCommands.contains(name))
        .containsExactlyInAnyOrder("mount", "unmount");
    assertThat(readList("host.c", "HOSTED_COMMANDS"))
        .containsExactlyInAnyOrderElementsOf(HostedCommands.getNames());
  }

  /**
   * The host would open such a file with its own rights. The job opens a {@code CheckoutTarget}.
   */
  @Test
  void noHostedCommandNamesALocalFileButItsCheckoutTarget() {
    List<String> labels = new ArrayList<>();
    for (String name : HostedCommands.getNames()) {
      CommandParser.createFor(name)
          .getCommandLine()
          .getSubcommands()
          .get(name)
          .getCommandSpec()
          .args()
          .stream()
          .filter(argument -> List.of(argument.auxiliaryTypes()).contains(Path.class))
          .forEach(argument -> labels.add(name + " " + argument.paramLabel()));
    }
    assertThat(labels).containsExactlyInAnyOrder("checkout DIR", "mount DIR", "unmount DIR");
  }
}
