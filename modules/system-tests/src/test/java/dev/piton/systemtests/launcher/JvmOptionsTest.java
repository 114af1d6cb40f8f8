package dev.piton.systemtests.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmOptionsTest {
  private static final String HOST_SETTINGS =
      """
      name = "host-0"
      epoch = "00000000000000000000000000000000"
      data_directory = "data"
      upstreams = ["https://127.0.0.1:1"]
      listen.socket = "/tmp/unused.sock"
      keys = {key_store = "absent", ca_certificate = "absent", token_keys = "absent"}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "role\t=\t\"host\"",
        "\ufeff'role'='HOST' # store",
        "#role='store'\r\nrole='''host'''"
      })
  void hostGetsItsHeapLimitHoweverItsRoleIsWritten(String line) throws IOException {
    assertThat(printFlags("serve", "--config", writeConfig(line)))
        .containsPattern("MaxRAMPercentage += 12.5");
  }

  @Test
  void nodeRejectsTheOptionsOfAnotherRole() throws IOException {
    CommandResult result =
        TestCommand.of(
                Distribution.getExecutable(),
                "serve",
                "--config",
                writeConfig("role=\"\\u0068ost\""))
            .run()
            .assertExitCode(1);

    assertThat(result.stderr()).contains("profile=cache", "role = \"host\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS", "PITON_JAVA_OPTIONS"})
  void startsWithAnotherCollectorInTheEnvironment(String variable) {
    CommandResult result =
        TestCommand.of(Distribution.getExecutable(), "--version")
            .withVariable(variable, "-XX:+UseG1GC")
            .runSuccessfully();

    assertThat(result.stderr()).isEmpty();
  }

  /** The JVM turns these on by itself when it has an AOT cache. */
  @Test
  void machineCodeIsNeverTakenFromTheAotCache() {
    assertThat(printFlags("log"))
        .containsPattern("AOTAdapterCaching += false .*command line")
        .containsPattern("AOTStubCaching += false .*command line");
  }

  private Path writeConfig(String roleLine) throws IOException {
    return Files.writeString(directory.resolve("node.toml"), roleLine + "\n" + HOST_SETTINGS);
  }

  private static String printFlags(Object... arguments) {
    return TestCommand.of(Distribution.getHome().resolve("libexec/piton-java"), arguments)
        .withVariable("PITON_JAVA_OPTIONS", "-XX:+PrintFlagsFinal -version")
        .runSuccessfully()
        .stderr();
  }
}
