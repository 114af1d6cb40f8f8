package dev.piton.systemtests.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCommand;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mistakes that a command reports without a server. */
class UsageErrorsTest {
  @ParameterizedTest
  @CsvSource({
    "clean, To discard local changes",
    "push, piton commit stores a draft",
    "stauts, Did you mean status?",
    "cluster dwon, Did you mean down?",
    "log --onelin, Did you mean --oneline?",
    "expand, See 'piton --help'"
  })
  void suggestsOnlyWhatWasProbablyMeant(String arguments, String expected) {
    String stderr =
        TestCommand.of(Distribution.getExecutable(), (Object[]) arguments.split(" "))
            .withVariable("PITON_DAEMON", "off")
            .run()
            .assertExitCode(2)
            .stderr();

    assertThat(stderr.lines().toList().get(1)).startsWith(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "grep x", "diff --from 0"})
  void rejectsMorePathsThanAUrlHolds(String command) {
    Object[] arguments =
        Stream.concat(
                Stream.of(command.split(" ")),
                IntStream.range(0, 6000).mapToObj(index -> "a/b/".repeat(40) + index))
            .toArray();

    String stderr =
        TestCommand.of(Distribution.getExecutable(), arguments)
            .withVariable("PITON_DAEMON", "off")
            .withVariable("PITON_URL", "unix:///absent")
            .withVariable("PITON_TOKEN", "unused")
            .run()
            .assertExitCode(1)
            .stderr();

    assertThat(stderr).contains("131072", "fewer paths");
  }
}
