package dev.piton.sim.bench;

import dev.piton.sim.GitRepositories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.Repository;

/** A private bare copy of the repository, which the Git peers use as their server. */
record GitOrigin(Commands commands, Path directory) {
  static final String MAIN = "refs/heads/main";

  /** Attributes in a repository must not make Git convert or omit files. */
  private static final String ATTRIBUTES =
      "* -text -eol -ident -filter -working-tree-encoding -export-ignore -export-subst\n";

  private static final String CONFIG =
      """
      [core]
      compression = 1
      [gc]
      auto = 0
      [maintenance]
      auto = false
      [receive]
      autogc = false
      [fastimport]
      unpackLimit = 0
      [uploadpack]
      allowFilter = true
      allowAnySHA1InWant = true
      """;

  /** Creates the copy under {@code workDirectory}. */
  static GitOrigin create(Path source, Path workDirectory)
      throws IOException, InterruptedException {
    Path template = workDirectory.resolve("template");
    Files.writeString(
        Files.createDirectories(template.resolve("info")).resolve("attributes"), ATTRIBUTES);
    Path config = Files.writeString(workDirectory.resolve("gitconfig"), CONFIG);
    Commands commands =
        new Commands(
            workDirectory,
            Map.of(
                "GIT_CONFIG_NOSYSTEM",
                "1",
                "GIT_CONFIG_GLOBAL",
                config.toString(),
                "GIT_TEMPLATE_DIR",
                template.toString(),
                "LC_ALL",
                "C"));
    String tip;
    try (Repository repository = GitRepositories.open(source)) {
      tip = GitRepositories.resolveTip(repository).name();
    }
    GitOrigin origin =
        new GitOrigin(commands, source).cloneBare(workDirectory.resolve("origin.git"));
    origin.runGit("update-ref", MAIN, tip);
    origin.runGit("symbolic-ref", "HEAD", MAIN);
    return origin;
  }

  /** Returns a copy at {@code target}, of hard links if possible. Alternates would slow a fetch. */
  GitOrigin cloneBare(Path target) throws IOException, InterruptedException {
    runGit(
        "clone",
        "-q",
        "--bare",
        "--single-branch",
        "--no-tags",
        directory.toString(),
        target.toString());
    return new GitOrigin(commands, target);
  }

  /** Returns the standard output. */
  String runGit(String... arguments) throws IOException, InterruptedException {
    return commands
        .runCommand(directory, Commands.buildCommand(List.of(arguments), "git"))
        .output()
        .strip();
  }

  /** Returns a URL that makes Git use its wire protocol, over pipes. */
  String getUrl() {
    return directory.toUri().toString();
  }
}
