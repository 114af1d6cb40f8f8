package dev.piton.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A bare repository that the real {@code git} writes and reads. Text is bytes, as ISO 8859-1. */
record TestGitRepository(Path directory) {
  static TestGitRepository create(Path directory) throws Exception {
    TestGitRepository git = new TestGitRepository(Files.createDirectories(directory));
    git.runGit("init", "--quiet", "--bare", "--initial-branch=main");
    return git;
  }

  static String formatFile(String mode, String path, String content) {
    return "M %s inline %s\ndata %d\n%s\n".formatted(mode, path, content.length(), content);
  }

  static String formatFile(String path, String content) {
    return formatFile("100644", path, content);
  }

  /** Appends one commit for each string of fast-import file commands. */
  void addCommits(String... fileCommands) throws Exception {
    boolean hasMain = !runGit("for-each-ref", "refs/heads/main").isEmpty();
    StringBuilder stream = new StringBuilder();
    for (String commands : fileCommands) {
      String from = hasMain && stream.isEmpty() ? "from refs/heads/main^0\n" : "";
      stream
          .append("commit refs/heads/main\n")
          .append("author Author <author@example.com> 1700000000 -0330\n")
          .append("committer Committer <committer@example.com> 1700000100 +0100\n")
          .append("data 7\nchange\n")
          .append(from)
          .append(commands);
    }
    loadStream(stream.toString());
  }

  /** Writes an object that Git may consider malformed, and returns its id. */
  String writeObject(String type, String content) throws Exception {
    return runGitWithInput(content, "hash-object", "--literally", "-t", type, "-w", "--stdin");
  }

  /** Appends a commit whose {@code text} follows its tree and parent headers. */
  void addRawCommit(String tree, String text) throws Exception {
    String parent = runGit("for-each-ref", "--format=parent %(objectname)", "refs/heads/main");
    runGit(
        "update-ref",
        "refs/heads/main",
        writeObject(
            "commit", "tree " + tree + "\n" + (parent.isEmpty() ? "" : parent + "\n") + text));
  }

  void loadStream(String stream) throws Exception {
    runGitWithInput(stream, "fast-import", "--quiet");
  }

  /** Returns one line in {@code format} for each first-parent commit, oldest first. */
  List<String> readLog(String format) throws Exception {
    return runGit("log", "--first-parent", "--reverse", "--format=" + format, "main")
        .lines()
        .toList();
  }

  String runGit(String... arguments) throws Exception {
    return runGitWithInput("", arguments);
  }

  String runGitWithInput(String input, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("git", "-C", directory.toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("GIT_"));
    builder
        .environment()
        .putAll(Map.of("GIT_CONFIG_GLOBAL", "/dev/null", "GIT_CONFIG_NOSYSTEM", "1"));
    Process process = builder.start();
    try (OutputStream stdin = process.getOutputStream()) {
      stdin.write(input.getBytes(ISO_8859_1));
    }
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
    if (process.waitFor() != 0) {
      throw new IOException(command + " failed: " + output);
    }
    return output.strip();
  }
}
