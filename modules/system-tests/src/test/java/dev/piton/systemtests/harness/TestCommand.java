package dev.piton.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;

/**
 * Builds one process. It inherits the environment, except for Piton's own variables, and shares a
 * daemon only with the commands of its test class.
 */
public final class TestCommand {
  private final ProcessBuilder builder;
  private byte[] input = new byte[0];
  private Duration timeout = Duration.ofMinutes(3);

  private TestCommand(ProcessBuilder builder) {
    this.builder = builder;
  }

  public static TestCommand of(Object program, Object... arguments) {
    ProcessBuilder builder = new ProcessBuilder(program.toString());
    Arrays.stream(arguments).map(Object::toString).forEach(builder.command()::add);
    builder.environment().keySet().removeIf(name -> name.startsWith("PITON_"));
    return new TestCommand(builder)
        .withVariable("XDG_RUNTIME_DIR", ScratchDirectory.getShared().getPath());
  }

  public TestCommand inDirectory(Path workingDirectory) {
    builder.directory(workingDirectory.toFile());
    return this;
  }

  public TestCommand withVariable(String name, Object value) {
    builder.environment().put(name, value.toString());
    return this;
  }

  public TestCommand withVariables(Map<String, String> variables) {
    builder.environment().putAll(variables);
    return this;
  }

  public TestCommand withInput(String text) {
    input = text.getBytes(UTF_8);
    return this;
  }

  public TestCommand withTimeout(Duration timeout) {
    this.timeout = timeout;
    return this;
  }

  public RunningCommand start() {
    return RunningCommand.start(builder, input, timeout);
  }

  public CommandResult run() {
    try (RunningCommand command = start()) {
      return command.waitForExit();
    }
  }

  public CommandResult runSuccessfully() {
    return run().assertExitCode(0);
  }
}
