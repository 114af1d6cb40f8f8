package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads immutable objects by id. */
public interface ObjectSource extends TreeSource {
  /**
   * Passes the requested objects to {@code sink} on the calling thread, in exactly the order of
   * {@link WalkStep}, repeats included. Memory stays bounded whatever the size of the response. A
   * path that a walk does not find is skipped; an absent object is NOT_FOUND, and a redacted one
   * REDACTED. A failure may follow any prefix of the response.
   */
  void fetch(List<Want> wants, Consumer<StoredObject> sink);

  /** As {@link #fetch}, for a response of megabytes, behind which small ones must not queue. */
  default void fetchLarge(List<Want> wants, Consumer<StoredObject> sink) {
    fetch(wants, sink);
  }

  /** As {@link #fetchLarge}, for a response that no job waits for. */
  default void preload(List<Want> wants, Consumer<StoredObject> sink) {
    fetch(wants, sink);
  }

  /** Has a cache load objects that may never be read. */
  default void loadAhead(List<Want> wants) {
    fetch(wants, _ -> {});
  }

  /**
   * As {@link #fetch}, without the first {@code skipCount} objects, of which it reads no content.
   * The default suits a local source.
   */
  default void resumeFetch(List<Want> wants, long skipCount, Consumer<StoredObject> sink) {
    Walker walker = new Walker(wants, null, this::parseTree);
    long index = 0;
    for (WalkStep.Read step = walker.getNextStep(); step != null; step = walker.getNextStep()) {
      if (index++ >= skipCount) {
        walker.andThen(sink).accept(readObject(step.id()));
      } else if (step instanceof WalkStep.Leaf) {
        walker.skipStep();
      } else {
        RequestContext.getCurrent().checkDeadline();
        walker.accept(readObject(step.id()));
      }
    }
  }

  /**
   * Returns the objects in the order of {@code ids}, in one round trip. The caller bounds their
   * total size.
   */
  default List<StoredObject> readObjects(Collection<? extends ObjectId> ids) {
    List<StoredObject> objects = new ArrayList<>(ids.size());
    if (!ids.isEmpty()) {
      Walker.fetchInOrder(this, ids.stream().<Want>map(Want.Single::new).toList(), objects::add);
    }
    return objects;
  }

  /** Returns the policy that this node enforces, without a request. A client has the empty one. */
  default Policy getPolicy() {
    return Policy.EMPTY;
  }

  /** Returns why this node cannot enforce the policy, and so must serve no content. */
  default Optional<String> findRefusal() {
    return Optional.empty();
  }

  default StoredObject readObject(ObjectId id) {
    return readObjects(List.of(id)).getFirst();
  }

  /** As {@link StoredObject#decode()}. A source that has verified the object does not hash it. */
  default byte[] decodeContent(StoredObject object) {
    byte[] content = new byte[object.getSizeBytes()];
    decodeContent(object, content, 0);
    return content;
  }

  /** As above, into {@link StoredObject#getSizeBytes} of {@code output}. */
  default void decodeContent(StoredObject object, byte[] output, int offset) {
    object.decode(output, offset);
  }

  /** As {@link Tree#decode}. A cache returns its own parsed copy, and never goes upstream. */
  default Tree parseTree(StoredObject object) {
    return Tree.decode(object);
  }

  default Changeset readChangeset(ChangesetId id) {
    return Changeset.decode(readObject(id));
  }

  /** As {@link #readTree}, for a scan whose trees must not evict others from a cache. */
  default Tree readTreeOnce(TreeId id) {
    return parseTree(readObject(id));
  }

  /** Returns the verified content of {@code id}. A store decompresses it only once. */
  default byte[] readContent(ObjectId id) {
    return decodeContent(readObject(id));
  }

  /** Costs a round trip on a remote repository; see {@link PrefetchedTrees}. */
  @Override
  default Tree readTree(TreeId id) {
    return Tree.decode(readObject(id));
  }
}
