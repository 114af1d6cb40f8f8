package dev.piton.store.storage;

import dev.piton.model.ObjectId;

/** Looks behind {@link ObjectTable}. */
public final class LooseObjects {
  private LooseObjects() {}

  public static boolean isLoose(Storage storage, ObjectId id) {
    return storage.getObjects().findLoose(id) != null;
  }

  public static void deleteObject(Storage storage, ObjectId id) {
    WriteBuffer buffer = storage.createBuffer();
    storage.getObjects().deleteObject(buffer, id);
    buffer.writeRecords();
  }
}
