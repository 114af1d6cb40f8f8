package dev.piton.api;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the walk of a fetch one object at a time. A server drives it with local reads; a client
 * feeds it the response, and thereby checks that the response is complete and in order. Not
 * thread-safe.
 */
public final class Walker implements Consumer<StoredObject> {
  /** Receives the walk in path order. */
  public interface Visitor {
    /**
     * Called for each entry at or under a selected path, and for each directory that leads to one.
     */
    default void visitEntry(RepositoryPath path, TreeValue value) {}

    /**
     * Called with the content of the last visited file: one object, or each chunk in order. Not yet
     * verified.
     */
    default void visitContent(StoredObject content) {}

    /** Called with each changeset, tree and manifest, after it has been verified. */
    default void visitMetadata(StoredObject object) {}
  }

  /** Only a walk of hundreds of wide levels has more pending steps than these and its wants. */
  private static final int MAX_UNCHARGED_STEP_COUNT = 4096;

  /** With its entry, in each of the walkers of a request. */
  private static final int STEP_HEAP_BYTES = 200;

  private final int wantCount;
  private final Deque<WalkStep> steps = new ArrayDeque<>();
  private final @Nullable Visitor visitor;
  private final Function<StoredObject, Tree> treeParser;

  public Walker(
      List<Want> wants, @Nullable Visitor visitor, Function<StoredObject, Tree> treeParser) {
    for (Want want : wants) {
      if (want instanceof Want.Single single) {
        steps.add(new WalkStep.Leaf(single.id(), -1));
      } else if (want instanceof Want.Walk walk) {
        steps.add(WalkStep.of(walk));
      }
    }
    this.wantCount = wants.size();
    this.visitor = visitor;
    this.treeParser = treeParser;
  }

  /** Fetches {@code want} in one request, and reports its entries and contents. */
  public static void visitWalk(ObjectSource source, Want.Walk want, Visitor visitor) {
    Walker walker = new Walker(List.of(want), visitor, source::parseTree);
    source.fetch(List.of(want), walker);
    walker.checkComplete();
  }

  /**
   * As {@link ObjectSource#fetch}, for a {@code sink} that identifies objects by their position.
   * Throws {@link CorruptDataException} at one that was not requested there, or at an early end.
   */
  public static void fetchInOrder(
      ObjectSource source, List<Want> wants, Consumer<StoredObject> sink) {
    Walker walker = new Walker(wants, null, source::parseTree);
    source.fetch(wants, walker.andThen(sink));
    walker.checkComplete();
  }

  private void checkComplete() {
    Decoder.check(getNextId() == null, "the response to a fetch ended early");
  }

  /** Serves a fetch from a local {@code reader}. */
  public static void serveFetch(
      List<Want> wants,
      Function<ObjectId, StoredObject> reader,
      Function<StoredObject, Tree> treeParser,
      Consumer<StoredObject> sink) {
    Walker walker = new Walker(wants, null, treeParser);
    for (ObjectId id = walker.getNextId(); id != null; id = walker.getNextId()) {
      StoredObject object = reader.apply(id);
      walker.accept(object);
      sink.accept(object);
    }
  }

  /** Returns the id of the next object of the response, or null at its end. */
  public @Nullable ObjectId getNextId() {
    WalkStep.Read step = getNextStep();
    return step == null ? null : step.id();
  }

  /** Returns the step of the next object of the response, or null at its end. */
  public WalkStep.@Nullable Read getNextStep() {
    while (steps.peekFirst() instanceof WalkStep.Entry entry) {
      steps.removeFirst();
      if (visitor != null) {
        visitor.visitEntry(entry.getPath(), entry.entry().value());
      }
    }
    return (WalkStep.Read) steps.peekFirst();
  }

  /** Drops the result of {@link #getNextStep} and all that follows from it. */
  public void skipStep() {
    steps.removeFirst();
  }

  /** Makes {@code step} the next, for a server that has passed it and then failed to read it. */
  public void restoreStep(WalkStep.Read step) {
    steps.addFirst(step);
  }

  public int countPendingSteps() {
    return steps.size();
  }

  /** Returns the steps that remain, unexpanded and in order, so that a cache can look ahead. */
  public Iterator<WalkStep> iteratePendingSteps() {
    return Collections.unmodifiableCollection(steps).iterator();
  }

  /** Consumes the next object of the response; any other object is corrupt data. */
  @Override
  public void accept(StoredObject object) {
    ObjectId expectedId = getNextId();
    if (!object.id().equals(expectedId)) {
      throw new CorruptDataException(
          "a fetch returned " + object.id().describe() + ", expected " + expectedId);
    }
    WalkStep.Read step = (WalkStep.Read) steps.removeFirst();
    if (step instanceof WalkStep.Directory directory) {
      reportSize(directory, object);
    }
    List<WalkStep> children = WalkStep.expand(step, object, treeParser, visitor != null);
    for (int index = children.size() - 1; index >= 0; index--) {
      steps.addFirst(children.get(index));
    }
    if (step instanceof WalkStep.Directory && steps.size() - wantCount > MAX_UNCHARGED_STEP_COUNT) {
      RequestContext.getCurrent().holdMemory((long) STEP_HEAP_BYTES * steps.size());
    }
    if (visitor != null && step instanceof WalkStep.Leaf) {
      visitor.visitContent(object);
    } else if (visitor != null) {
      visitor.visitMetadata(object);
    }
  }

  /** Reports the expected response size to admission control, usually before the first byte. */
  private void reportSize(WalkStep.Directory directory, StoredObject tree) {
    if (directory.depth() == Want.Depth.CONTENT
        && directory.paths().isSelected()
        && RequestContext.CURRENT.isBound()) {
      RequestContext.CURRENT
          .get()
          .expectResponseBytes(
              directory.sizeBytes() == Long.MAX_VALUE
                  ? treeParser.apply(tree).toDirectory(directory.id()).sizeBytes()
                  : directory.sizeBytes());
    }
  }
}
