package dev.piton.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A started process whose standard streams are files. Closing kills it. */
public final class RunningCommand implements AutoCloseable {
  private static final Set<RunningCommand> OPEN_COMMANDS = ConcurrentHashMap.newKeySet();

  private final Process process;
  private final String commandLine;
  private final Path streams;
  private final Duration timeout;

  private RunningCommand(Process process, String commandLine, Path streams, Duration timeout) {
    this.process = process;
    this.commandLine = commandLine;
    this.streams = streams;
    this.timeout = timeout;
  }

  static RunningCommand start(ProcessBuilder builder, byte[] input, Duration timeout) {
    try {
      Path directory = Files.createTempDirectory(ScratchDirectory.getShared().getPath(), "streams");
      builder
          .redirectInput(Files.write(directory.resolve("stdin"), input).toFile())
          .redirectOutput(directory.resolve("stdout").toFile())
          .redirectError(directory.resolve("stderr").toFile());
      RunningCommand command =
          new RunningCommand(
              builder.start(), String.join(" ", builder.command()), directory, timeout);
      OPEN_COMMANDS.add(command);
      return command;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void closeAll() {
    OPEN_COMMANDS.forEach(RunningCommand::close);
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Returns the standard output so far. */
  public String readStdout() {
    return new String(readStream("stdout"), UTF_8);
  }

  public String readStderr() {
    return new String(readStream("stderr"), UTF_8);
  }

  public CommandResult waitForExit() {
    boolean hasExited;
    try {
      hasExited = process.waitFor(timeout);
    } catch (InterruptedException e) {
      throw new AssertionError("interrupted while waiting for " + commandLine, e);
    }
    String stderr = readStderr();
    if (!hasExited) {
      throw new AssertionError(
          commandLine + " exceeded timeout=" + timeout + ", with stderr: " + stderr);
    }
    return new CommandResult(commandLine, process.exitValue(), readStream("stdout"), stderr);
  }

  private byte[] readStream(String name) {
    try {
      return Files.readAllBytes(streams.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    // For a process that has ended, onExit would wait for whichever process has its id now.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
    OPEN_COMMANDS.remove(this);
    try {
      FileOperations.deleteRecursively(streams);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
