package dev.piton.cli.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Revision;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class CommandParserTest {
  private static CommandLine parseArguments(String... arguments) {
    return CommandParser.createFor(arguments[0])
        .parseArguments(List.of(arguments), Path.of("/"), Revision::parse);
  }

  @ParameterizedTest
  @CsvSource({"log,-S== null,-S", "log,-G== null,-G", "grep,-e== null,-e", "grep,-ie== null,-e"})
  void attachedPatternKeepsItsEqualsSign(String command, String argument, String option) {
    assertThat(
            parseArguments(command, argument).getParseResult().matchedOption(option).stringValues())
        .containsExactly("== null");
  }

  @Test
  void shortHelpOptionBesideAPatternIsAUsageError() {
    assertThatThrownBy(() -> parseArguments("grep", "-qh", "absent"))
        .isInstanceOf(CommandLine.ParameterException.class);
    assertThat(parseArguments("grep", "-h").isUsageHelpRequested()).isTrue();
    assertThat(parseArguments("grep", "-eh", "app").isUsageHelpRequested()).isFalse();
  }
}
