package dev.piton.workspace.state;

import dev.piton.model.RepositoryPath;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;

/** Derives the directories of an index from its entries, and decodes each name once. */
public final class DirectoryWalk {
  /** Receives every directory but the root, and every entry, in order. */
  interface Visitor {
    /** The name is at {@code start} of the path of {@code record}. */
    void enterDirectory(RepositoryPath path, IndexRecord record, int start, int end);

    void visitFile(IndexRecord record);

    default void leaveDirectory(RepositoryPath path) {}
  }

  /** A directory above the current entry, whose path has {@code pathLength} bytes. */
  private record Level(RepositoryPath path, int pathLength) {}

  private DirectoryWalk() {}

  /** Consumes {@code index}, and passes each directory and submodule. */
  public static void visitDirectories(IndexReader index, Consumer<RepositoryPath> visitor) {
    visitIndex(
        index,
        new Visitor() {
          @Override
          public void enterDirectory(RepositoryPath path, IndexRecord record, int start, int end) {
            visitor.accept(path);
          }

          @Override
          public void visitFile(IndexRecord record) {
            if (record.isSubmodule()) {
              visitor.accept(record.decodeEntry().path());
            }
          }
        });
  }

  static void visitIndex(IndexReader index, Visitor visitor) {
    Deque<Level> levels = new ArrayDeque<>();
    levels.add(new Level(RepositoryPath.ROOT, 0));
    byte[] levelPath = new byte[0];
    for (IndexRecord record; (record = index.peekRecord()) != null; index.skipRecord()) {
      if (record.hasNewParent()) {
        byte[] path = record.getPathBytes();
        int mismatchIndex =
            Arrays.mismatch(path, 0, record.getParentLength(), levelPath, 0, levelPath.length);
        while (mismatchIndex >= 0
            && levels.size() > 1
            && (levels.getLast().pathLength() > mismatchIndex
                || path[levels.getLast().pathLength()] != '/')) {
          visitor.leaveDirectory(levels.removeLast().path());
        }
        while (levels.getLast().pathLength() < record.getParentLength()) {
          Level parent = levels.getLast();
          int start = parent.pathLength() == 0 ? 0 : parent.pathLength() + 1;
          int end = record.findSeparator(start);
          levels.add(new Level(parent.path().resolve(record.decodeComponent(start)), end));
          visitor.enterDirectory(levels.getLast().path(), record, start, end);
        }
        levelPath = Arrays.copyOf(path, record.getParentLength());
      }
      visitor.visitFile(record);
    }
    while (levels.size() > 1) {
      visitor.leaveDirectory(levels.removeLast().path());
    }
  }
}
