package dev.piton.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Excludes other threads and processes from a directory during a short update. One thread may hold
 * locks on several directories, but only one on each.
 */
final class DirectoryLock implements AutoCloseable {
  /** A file lock belongs to the process, so it cannot order the process's own threads. */
  private static final ReentrantLock PROCESS_LOCK = new ReentrantLock();

  private final FileChannel channel;

  private DirectoryLock(FileChannel channel) {
    this.channel = channel;
  }

  static DirectoryLock acquire(Path directory) throws IOException {
    DirectoryLock lock =
        new DirectoryLock(
            FileChannel.open(
                directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    PROCESS_LOCK.lock();
    try {
      lock.channel.lock();
      return lock;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      PROCESS_LOCK.unlock();
    }
  }
}
