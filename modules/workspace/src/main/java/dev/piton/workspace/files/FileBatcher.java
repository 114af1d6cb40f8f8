package dev.piton.workspace.files;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Applies an action to files that arrive in path order. With several cores, batches of consecutive
 * files run in parallel while the caller goes on. Not thread-safe.
 */
public final class FileBatcher<T> implements AutoCloseable {
  private static final int BATCH_FILE_COUNT = 16;
  private static final int BATCH_BYTES = 256 << 10;

  /** Each batch opens the directories above its first file, so those of a large job are longer. */
  private static final int MAX_BATCH_FILE_COUNT = 64;

  private static final int GROWTH_FILE_COUNT = 64;

  private final Directory root;
  private final BiConsumer<DirectoryCursor, T> action;
  private final DirectoryCursor cursor;
  private final TaskGroup tasks = new TaskGroup();
  private List<T> batch = new ArrayList<>();
  private long batchBytes;
  private long fileCount;

  /** {@code action} must be thread-safe. It receives a cursor of its own below {@code root}. */
  public FileBatcher(Directory root, BiConsumer<DirectoryCursor, T> action) {
    this.root = root;
    this.action = action;
    this.cursor = new DirectoryCursor(root);
  }

  /** Returns false if every action runs within {@link #addFile}. */
  public static boolean isParallel() {
    return TaskGroup.IS_PARALLEL;
  }

  /** May throw the failure of an earlier file. */
  public void addFile(T file, long sizeBytes) {
    if (!isParallel()) {
      action.accept(cursor, file);
      return;
    }
    batch.add(file);
    batchBytes += sizeBytes;
    fileCount++;
    if (batch.size()
            >= Math.clamp(fileCount / GROWTH_FILE_COUNT, BATCH_FILE_COUNT, MAX_BATCH_FILE_COUNT)
        || batchBytes >= BATCH_BYTES) {
      tasks.submitTask(takeBatch());
    }
  }

  /** Waits until every file is done, and throws the first failure. The batcher stays usable. */
  public void flush() {
    cursor.close();
    tasks.runTask(takeBatch());
    tasks.awaitTasks();
  }

  private Runnable takeBatch() {
    List<T> files = batch;
    batch = new ArrayList<>();
    batchBytes = 0;
    return () -> {
      try (DirectoryCursor batchCursor = new DirectoryCursor(root)) {
        for (T file : files) {
          action.accept(batchCursor, file);
        }
      }
    };
  }

  /** Abandons the files that were not flushed. No thread uses the root afterwards. */
  @Override
  public void close() {
    tasks.close();
    cursor.close();
  }
}
