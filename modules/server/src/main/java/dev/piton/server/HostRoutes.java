package dev.piton.server;

import dev.piton.api.Repository;
import dev.piton.api.query.Queries;
import dev.piton.server.http.Route;
import dev.piton.server.observability.Meters;
import java.util.List;
import java.util.function.Supplier;

/** Further endpoints of a host cache, for the jobs of its machine. */
@FunctionalInterface
public interface HostRoutes {
  HostRoutes NONE = (_, _) -> List.of();

  List<Route> createRoutes(Repository repository, Queries queries);

  /** Gets the host's own cache, and each that replaces it. Routes are also made for a warm-up. */
  default void useCache(Repository cache) {}

  /** Gets the source of the ids of the revoked signing keys. */
  default void useRevokedKeyIds(Supplier<List<String>> source) {}

  default void addMetrics(Meters meters) {}
}
