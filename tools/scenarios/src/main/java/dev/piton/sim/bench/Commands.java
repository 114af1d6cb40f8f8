package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs child processes with one environment. Thread-safe. */
record Commands(Path scratchDirectory, Map<String, String> variables) {
  private static final Duration TIMEOUT = Duration.ofHours(1);

  /** {@code durationNanos} is from before the start of the process until its exit. */
  record Result(int exitCode, String output, String errors, long durationNanos) {}

  /** Returns a builder that inherits no variable which would redirect Git or size a JVM. */
  ProcessBuilder createBuilder(Path directory, List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("GIT_") || name.equals("PITON_JAVA_OPTIONS"));
    builder.environment().putAll(variables);
    return builder;
  }

  /** Throws unless the exit code is 0. */
  Result runCommand(Path directory, List<String> command) throws IOException, InterruptedException {
    Result result = tryCommand(directory, command);
    if (result.exitCode() != 0) {
      throw new IOException(
          "command=%s failed with exit_code=%d: %s"
              .formatted(command, result.exitCode(), result.errors().strip()));
    }
    return result;
  }

  Result tryCommand(Path directory, List<String> command) throws IOException, InterruptedException {
    // Files rather than pipes: a detached descendant may keep a pipe open.
    Path output = Files.createTempFile(scratchDirectory, "output", "");
    Path errors = Files.createTempFile(scratchDirectory, "errors", "");
    ProcessBuilder builder =
        createBuilder(directory, command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile());
    long startNanos = System.nanoTime();
    Process process = builder.start();
    try {
      if (!process.waitFor(TIMEOUT)) {
        throw new IOException("command=" + command + " exceeded timeout=" + TIMEOUT);
      }
      long durationNanos = System.nanoTime() - startNanos;
      return new Result(process.exitValue(), readText(output), readText(errors), durationNanos);
    } finally {
      if (process.isAlive()) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
      }
      Files.delete(output);
      Files.delete(errors);
    }
  }

  static List<String> buildCommand(List<String> arguments, String... prefix) {
    return Stream.concat(Stream.of(prefix), arguments.stream()).toList();
  }

  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }
}
