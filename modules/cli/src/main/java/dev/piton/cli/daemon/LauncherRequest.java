package dev.piton.cli.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The command line and the caller's state, as the launcher sends them. */
record LauncherRequest(
    long key,
    boolean isStdoutTerminal,
    boolean isStderrTerminal,
    Path workingDirectory,
    List<String> arguments,
    Map<String, String> environment) {

  /** Decodes the NUL-terminated working directory, arguments and NAME=VALUE pairs. */
  static LauncherRequest decode(long key, int terminalFlags, int argumentCount, byte[] strings) {
    String text = new String(strings, UTF_8);
    int end = text.indexOf('\0');
    Path workingDirectory = Path.of(text.substring(0, end));
    List<String> arguments = new ArrayList<>();
    Map<String, String> environment = new HashMap<>();
    for (int start = end + 1; (end = text.indexOf('\0', start)) >= 0; start = end + 1) {
      if (arguments.size() < argumentCount) {
        arguments.add(text.substring(start, end));
      } else {
        int separator = text.indexOf('=', start, end);
        if (separator > start) {
          environment.putIfAbsent(
              text.substring(start, separator), text.substring(separator + 1, end));
        }
      }
    }
    return new LauncherRequest(
        key,
        (terminalFlags & 1) != 0,
        (terminalFlags & 2) != 0,
        workingDirectory,
        arguments,
        environment);
  }

  @Override
  public String toString() {
    // The environment holds the token.
    return "LauncherRequest" + arguments;
  }
}
