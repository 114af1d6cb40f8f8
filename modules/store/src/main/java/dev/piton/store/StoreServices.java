package dev.piton.store;

import dev.piton.api.Caller;
import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.MergeSources;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceRegistry;
import dev.piton.model.PitonException;
import dev.piton.store.replication.LeaderRouter;
import dev.piton.store.replication.LogClient;

/**
 * Runs the calls of every service. A read runs on this replica, and its handler takes a read index
 * where it needs one. A write runs on the leader, and is repeated during an election. Thread-safe.
 */
final class StoreServices {
  private final ServiceRegistry registry = new ServiceRegistry();
  private final LogClient logClient;
  private final LeaderRouter router;

  StoreServices(LogClient logClient, LeaderRouter router) {
    this.logClient = logClient;
    this.router = router;
  }

  ServiceRegistry getRegistry() {
    return registry;
  }

  byte[] callService(Caller caller, ServiceCall call) {
    if (call.kind() != ServiceCall.Kind.WRITE) {
      return registry.handleCall(caller, call);
    }
    caller.checkCanWrite();
    if (call.name().equals(MergeSources.RECORD.name()) && isBeforeVersion8()) {
      // A conflict is reported without its record until every store can apply that.
      return MergeSources.RECORD.responseCodec().encode(true);
    }
    // An earlier leader has no services.
    logClient.requireClusterVersion(
        ClusterVersion.V7, "method=" + PitonException.quoteValue(call.name()));
    return router.routeRepeatable(
        () -> registry.handleCall(caller, call),
        leader -> leader.callService(caller, call),
        Deadline.after(LogClient.COMMIT_TIMEOUT));
  }

  private boolean isBeforeVersion8() {
    if (logClient.getClusterVersion() < ClusterVersion.V8) {
      logClient.awaitReadIndex();
    }
    return logClient.getClusterVersion() < ClusterVersion.V8;
  }
}
