package dev.piton.cli.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Revision;
import dev.piton.cli.framework.JobCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobCommandTest {
  private static final Path WORKING_DIRECTORY = Path.of("/job");

  @Provide
  Arbitrary<List<String>> commandLines() {
    String words =
        "a,b/c/,./d,/e,.,..,,-,--,-x,-5,@f,\"g\",${user.name},7,main,true,cat,a=b,"
            + "--json,--json=false,--rev,--rev=,--rev=7,--rev=main,--rev=?,--clean,--help";
    Arbitrary<List<String>> arguments = Arbitraries.of(words.split(",")).list().ofMaxSize(4);
    return Arbitraries.of("cat", "blame", "checkout")
        .flatMap(name -> arguments.map(tail -> prependName(name, tail)));
  }

  private static List<String> prependName(String name, List<String> arguments) {
    List<String> commandLine = new ArrayList<>(arguments);
    commandLine.addFirst(name);
    return commandLine;
  }

  @Property(seed = "1", tries = 5000)
  void assignsTheSameFieldsAsPicocli(@ForAll("commandLines") List<String> arguments) {
    JobCommand command = CommandRegistry.findJobCommand(arguments, WORKING_DIRECTORY);
    if (command != null) {
      Object expected =
          CommandParser.createFor(arguments.getFirst())
              .parseArguments(arguments, WORKING_DIRECTORY, Revision::parse)
              .getCommand();
      assertThat(command).usingRecursiveComparison().isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"cat a", "blame --json -- -a", "checkout out", "checkout --rev 7 out a b --json"})
  void parsesUsualCommandLinesWithoutPicocli(String commandLine) {
    assertThat(CommandRegistry.findJobCommand(List.of(commandLine.split(" ")), WORKING_DIRECTORY))
        .isNotNull();
  }
}
