package dev.piton.model;

/** Receives each tree that an edit creates, children before parents. */
@FunctionalInterface
public interface TreeSink {
  void acceptTree(StoredObject object, Tree tree);
}
