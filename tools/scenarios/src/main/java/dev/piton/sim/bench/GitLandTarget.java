package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.sim.GitRepositories;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Repository;

/** A Git server with fsync of objects and references. A receipt is the commit's subject. */
abstract class GitLandTarget implements LandTarget {
  final GitOrigin server;
  private final String startCommit;

  /** Creates the server at {@code directory} as a copy of {@code origin}. */
  GitLandTarget(GitOrigin origin, Path directory) throws IOException, InterruptedException {
    server = origin.cloneBare(directory);
    server.runGit("config", "core.fsync", "objects,reference,pack-metadata");
    startCommit = server.runGit("rev-parse", GitOrigin.MAIN);
  }

  /** Writes git fast-import's commands for a commit. A stream's first one reads main's tip. */
  static void writeCommit(OutputStream stream, Edit edit, boolean isFirst) throws IOException {
    String header =
        "commit "
            + GitOrigin.MAIN
            + "\ncommitter Benchmark <benchmark@example.com> "
            + Instant.now().getEpochSecond()
            + " +0000\ndata "
            + edit.key().length()
            + "\n"
            + edit.key()
            + "\n"
            + (isFirst ? "from " + GitOrigin.MAIN + "^0\n" : "")
            + "M 100644 inline "
            + edit.path()
            + "\ndata "
            + edit.content().length
            + "\n";
    stream.write(header.getBytes(UTF_8));
    stream.write(edit.content());
    stream.write('\n');
  }

  @Override
  public void visitReceipts(Consumer<String> visitor) throws IOException, InterruptedException {
    server
        .runGit("log", "--format=%s", startCommit + ".." + GitOrigin.MAIN)
        .lines()
        .forEach(visitor);
  }

  @Override
  public long digestDirectory(String path) throws IOException {
    try (Repository repository = GitRepositories.open(server.directory())) {
      return CheckoutJob.readDirectory(repository, path).expectedDigest();
    }
  }
}
