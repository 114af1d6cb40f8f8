package dev.piton.api;

import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Objects that a reader already holds, such as those of a {@link TipBundle}. A fetch that needs no
 * other object is served here, and any other goes whole to the fallback. Not thread-safe.
 */
public final class BundledObjects implements ObjectSource {
  private final ObjectSource fallback;
  private final Map<ObjectId, StoredObject> objects = new HashMap<>();
  private final Map<ObjectId, Tree> trees = new HashMap<>();

  public BundledObjects(ObjectSource fallback, Collection<StoredObject> initialObjects) {
    this.fallback = fallback;
    initialObjects.forEach(this::addObject);
  }

  public void addObject(StoredObject object) {
    objects.put(object.id(), object);
  }

  public boolean hasObject(ObjectId id) {
    return objects.containsKey(id);
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    List<StoredObject> response = new ArrayList<>();
    Walker walker = new Walker(wants, null, this::parseTree);
    for (ObjectId id = walker.getNextId(); id != null; id = walker.getNextId()) {
      StoredObject object = objects.get(id);
      if (object == null || response.size() >= Math.max(wants.size(), objects.size())) {
        // The second case is a tree that repeats, whose walk can be exponentially long.
        fallback.fetch(wants, sink);
        return;
      }
      walker.accept(object);
      response.add(object);
    }
    response.forEach(sink);
  }

  @Override
  public StoredObject readObject(ObjectId id) {
    StoredObject object = objects.get(id);
    return object == null ? fallback.readObject(id) : object;
  }

  @Override
  public void decodeContent(StoredObject object, byte[] output, int offset) {
    fallback.decodeContent(object, output, offset);
  }

  @Override
  public Tree readTree(TreeId id) {
    StoredObject object = objects.get(id);
    return object == null ? fallback.readTree(id) : parseTree(object);
  }

  @Override
  public Tree parseTree(StoredObject object) {
    return trees.computeIfAbsent(object.id(), _ -> fallback.parseTree(object));
  }
}
