package dev.piton.cluster;

import dev.piton.config.HostPort;
import dev.piton.config.NodeConfig.Capacity;
import dev.piton.config.NodeConfig.Listeners;
import dev.piton.config.Role;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One node of a topology, without what follows from the other nodes.
 *
 * @param address the DNS name or IP address at which other machines reach it
 * @param raftListen present on a store only
 * @param heapBytes null to size the heap from the machine's memory
 */
record NodeSpec(
    String name,
    Role role,
    int region,
    String address,
    Listeners listeners,
    @Nullable HostPort raftListen,
    Path dataDirectory,
    Capacity capacity,
    @Nullable Long heapBytes) {

  URI getTlsUrl() {
    return toAdvertised(listeners.tls()).toUrl("https");
  }

  HostPort getRaftAddress() {
    return toAdvertised(raftListen);
  }

  /** Returns whether {@code other} is in the upstream tier and, for a host, in the same region. */
  boolean hasUpstream(NodeSpec other) {
    return role.getUpstreamRole().filter(other.role::equals).isPresent()
        && (role != Role.HOST || region == other.region);
  }

  private HostPort toAdvertised(@Nullable HostPort listener) {
    return new HostPort(address, Objects.requireNonNull(listener, name).port());
  }
}
