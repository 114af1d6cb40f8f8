package dev.piton.cli;

import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.workspace.files.SystemCalls;

/**
 * Starts the slow initializations of a JVM's first checkout on other cores, while the command
 * thread parses its arguments and connects. On one core this would only reorder the work.
 */
final class Preloading {
  private static final int OBJECT_BYTES = 4096;

  /** Enough for the JIT to compile SHA-256 with its intrinsic. */
  private static final int OBJECT_COUNT = 500;

  private Preloading() {}

  static void startPreloading() {
    if (Runtime.getRuntime().availableProcessors() > 1) {
      Thread.Builder threads = Thread.ofPlatform().name("preload-", 0).daemon();
      threads.start(Preloading::verifyObjects);
      threads.start(() -> {
        var _ = SystemCalls.getNative();
      });
    }
  }

  private static void verifyObjects() {
    StoredObject object = StoredObject.create(ObjectKind.BLOB, new byte[OBJECT_BYTES]);
    for (int index = 0; index < OBJECT_COUNT; index++) {
      object.decode();
    }
  }
}
