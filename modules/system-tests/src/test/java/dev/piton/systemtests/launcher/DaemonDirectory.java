package dev.piton.systemtests.launcher;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.Processes;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One test's XDG_RUNTIME_DIR, and so the daemons that only this test started. */
final class DaemonDirectory implements AutoCloseable {
  private final ScratchDirectory scratch = ScratchDirectory.create();

  Path getPath() {
    return scratch.getPath();
  }

  Path getSocketDirectory() throws IOException {
    return getPath().resolve("piton-daemon-" + Files.getAttribute(getPath(), "unix:uid"));
  }

  TestCommand createCommand(Object... arguments) {
    return configureCommand(TestCommand.of(Distribution.getExecutable(), arguments));
  }

  /** In {@code script}, {@code $0} is {@code bin/piton}. */
  TestCommand createScript(String script) {
    return configureCommand(TestCommand.of("bash", "-c", script, Distribution.getExecutable()));
  }

  TestCommand configureCommand(TestCommand command) {
    return command.inDirectory(getPath()).withVariable("XDG_RUNTIME_DIR", getPath());
  }

  List<ProcessHandle> findDaemons() {
    return Processes.findByCommandLine(" --daemon " + getPath() + "/");
  }

  @Override
  public void close() {
    scratch.close();
  }
}
