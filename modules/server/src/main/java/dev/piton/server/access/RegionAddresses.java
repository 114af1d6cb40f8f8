package dev.piton.server.access;

import dev.piton.config.HostPort;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Resolves each name to all its addresses, so that a host fails over among the caches behind it.
 * Not thread-safe.
 */
final class RegionAddresses {
  /** Looks up a name, as {@link InetAddress#getAllByName} does. */
  @FunctionalInterface
  interface Resolver {
    InetAddress[] resolveName(String name) throws UnknownHostException;
  }

  private final List<URI> urls;
  private final Resolver resolver;
  private final Map<URI, List<URI>> resolvedUrls = new HashMap<>();

  RegionAddresses(List<URI> urls, Resolver resolver) {
    this.urls = urls;
    this.resolver = resolver;
  }

  /** A name that does not resolve keeps its last addresses, or else stands for itself. */
  List<URI> resolveUrls() {
    for (URI url : urls) {
      try {
        resolvedUrls.put(
            url,
            Stream.of(resolver.resolveName(url.getHost()))
                .map(address ->
                    new HostPort(address.getHostAddress(), url.getPort()).toUrl(url.getScheme()))
                .toList());
      } catch (UnknownHostException _) {
        resolvedUrls.putIfAbsent(url, List.of(url));
      }
    }
    return resolvedUrls.values().stream().flatMap(List::stream).distinct().sorted().toList();
  }
}
