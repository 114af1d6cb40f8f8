package dev.piton.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A finished process. One that signal N terminated has the exit code 128 + N. */
public record CommandResult(String commandLine, int exitCode, byte[] stdoutBytes, String stderr) {
  public String getStdout() {
    return new String(stdoutBytes, UTF_8);
  }

  public JsonNode parseJson() {
    return JsonMapper.shared().readTree(stdoutBytes);
  }

  public CommandResult assertExitCode(int expected) {
    assertThat(exitCode)
        .as("exit code of %s, with stderr: %s", commandLine, stderr)
        .isEqualTo(expected);
    return this;
  }
}
