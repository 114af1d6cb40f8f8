package dev.piton.remote;

import dev.piton.api.GitObject;
import dev.piton.api.Tip;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.remote.pack.BloblessTrees;
import dev.piton.remote.pack.CommitNode;
import dev.piton.remote.pack.GitObjects;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Keeps the Git trees of main's tip in a node's cache, until its thread is interrupted. */
final class TreeWarmer implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TreeWarmer.class);

  /** Each pass visits every tree, which takes 0.2 s for 3 million files. */
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(2);

  private final Supplier<GitObjects> objectsFactory;
  private long warmSequence;

  TreeWarmer(Supplier<GitObjects> objectsFactory) {
    this.objectsFactory = objectsFactory;
  }

  @Override
  public void run() {
    try {
      while (runPass()) {
        Thread.sleep(PASS_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  /** Returns whether another pass can succeed. */
  boolean runPass() {
    GitObjects objects = objectsFactory.get();
    try {
      Tip tip = objects.getRepository().awaitTip(warmSequence, PASS_INTERVAL);
      if (tip.sequence() > warmSequence
          && objects.getIndex().readCommit(tip.changeset()) instanceof GitObject.Commit commit) {
        int treeCount = BloblessTrees.cacheTrees(objects, CommitNode.of(commit).tree());
        if (warmSequence == 0) {
          LOGGER.info("cached the {} Git trees of sequence={}", treeCount, tip.sequence());
        }
        warmSequence = tip.sequence();
      }
    } catch (RuntimeException e) {
      ErrorCode code = e instanceof PitonException error ? error.getCode() : null;
      if (code == ErrorCode.TOO_LARGE) {
        LOGGER.warn("capacity.warm_git_trees needs a larger heap: {}", e.getMessage());
        return false;
      }
      LOGGER
          .atLevel(code != null && code.isTransient() ? Level.DEBUG : Level.WARN)
          .setCause(e)
          .log("caching the Git trees failed after sequence={}", warmSequence);
    }
    return true;
  }
}
