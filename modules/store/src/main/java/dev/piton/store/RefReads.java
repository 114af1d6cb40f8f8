package dev.piton.store;

import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.ServiceRegistry;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.RefTable;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Answers the reads of {@link RefService} from a replica. */
final class RefReads {
  private RefReads() {}

  static void addHandlers(ServiceRegistry registry, RefTable refs, LogClient logClient) {
    registry.addHandler(
        RefService.FIND,
        (_, name) -> {
          // A tag never moves.
          if (name.kind() != RefName.Kind.TAG || refs.findRef(name) == null) {
            logClient.awaitReadIndex();
          }
          return Optional.ofNullable(refs.findRef(name));
        });
    registry.addHandler(
        RefService.LIST,
        (_, query) ->
            query.acceptsVersion(refs.readVersion())
                ? refs.listRefs(query)
                : readCurrent(logClient, () -> refs.listRefs(query)));
    registry.addHandler(
        RefService.LIST_CHANGES,
        (_, version) -> readCurrent(logClient, () -> refs.listChanges(version)));
  }

  private static List<Ref> readCurrent(LogClient logClient, Supplier<List<Ref>> read) {
    logClient.awaitReadIndex();
    return read.get();
  }
}
