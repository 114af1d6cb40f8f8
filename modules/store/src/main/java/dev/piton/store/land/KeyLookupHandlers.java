package dev.piton.store.land;

import dev.piton.api.KeyLookups;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.StoredDraftKeys;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.MainTable;
import dev.piton.store.storage.Storage;
import java.util.Optional;

/** Answers {@link KeyLookups}. */
public final class KeyLookupHandlers {
  private KeyLookupHandlers() {}

  public static void addHandlers(ServiceRegistry registry, Storage storage, LogClient logClient) {
    registry.addHandler(
        KeyLookups.FIND_LAND,
        (caller, key) -> {
          logClient.awaitReadIndex();
          MainTable main = storage.getMain();
          return Optional.ofNullable(main.findKeyRecord(RequestDigests.computeKey(caller, key)))
              .map(main::readReplay);
        });
    registry.addHandler(
        KeyLookups.FIND_DRAFT,
        (caller, key) -> {
          logClient.awaitReadIndex();
          return Optional.ofNullable(
                  storage
                      .getDrafts()
                      .findRowByKey(StoredDraftKeys.computeExactKey(caller.subject(), key)))
              .map(DraftIndex.Row::id);
        });
  }
}
