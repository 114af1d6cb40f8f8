package dev.piton.sim.bench;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writers that fetch, commit on the new tip and push, until a push is a fast-forward. They have no
 * work tree or index, so a rebase costs no more than a commit.
 */
final class PushRetryLoop extends GitLandTarget {
  /** More writers only lose more races. */
  static final int MAX_WRITER_COUNT = 8;

  private static final String COMMIT_SCRIPT =
      "git fetch -q origin +refs/heads/main:refs/heads/main && git -c core.fsync=none fast-import --quiet <commit";

  private final List<GitOrigin> clones = new ArrayList<>();

  PushRetryLoop(GitOrigin origin, int writerCount) throws IOException, InterruptedException {
    super(origin, origin.directory().resolveSibling("push.git"));
    // One pack needs fewer fsyncs than a commit's loose objects.
    server.runGit("config", "receive.unpackLimit", "1");
    for (int index = 0; index < writerCount; index++) {
      GitOrigin clone =
          origin.cloneBare(origin.directory().resolveSibling("writer-" + index + ".git"));
      clone.runGit("remote", "set-url", "origin", server.getUrl());
      clones.add(clone);
    }
  }

  @Override
  public @Nullable String landEdit(Edit edit, long deadlineNanos)
      throws IOException, InterruptedException {
    Path clone = clones.get(edit.writerIndex()).directory();
    try (OutputStream stream = Files.newOutputStream(clone.resolve("commit"))) {
      writeCommit(stream, edit, true);
    }
    do {
      server.commands().runCommand(clone, List.of("sh", "-c", COMMIT_SCRIPT));
      Commands.Result push =
          server
              .commands()
              .tryCommand(clone, List.of("git", "push", "-q", "origin", GitOrigin.MAIN));
      if (push.exitCode() == 0) {
        return edit.key();
      }
      if (!push.errors().contains("rejected]")) {
        throw new IOException(
            "git push failed with exit_code=" + push.exitCode() + ": " + push.errors().strip());
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    return null;
  }

  @Override
  public void close() {
    // Every process has exited by the time its landEdit returns.
  }
}
