package dev.piton.client;

import dev.piton.client.routing.RoutingPolicy;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link PitonClient} reaches a repository.
 *
 * @param urls equivalent nodes, as {@code http://}, {@code https://} or {@code unix:///path}
 * @param token the bearer token for reads; null for a node, which authenticates with its
 *     certificate
 * @param epoch if not null, a node of another epoch rejects every request
 * @param affinityKey if not null, ranks {@code urls} by rendezvous hashing; otherwise they are
 *     tried in order
 * @param timeout how long a call may go without a response
 */
public record ClientOptions(
    List<String> urls,
    @Nullable String token,
    @Nullable String epoch,
    @Nullable String affinityKey,
    RoutingPolicy policy,
    Duration timeout) {
  /**
   * Longer than the 10 seconds within which a node responds, so that the node's own error arrives.
   */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(12);

  public ClientOptions {
    urls = List.copyOf(urls);
    if (urls.isEmpty()) {
      throw PitonException.invalidRequest("urls=[] names no node");
    }
    if (token != null && !token.chars().allMatch(unit -> unit > ' ' && unit < 0x7f)) {
      throw new PitonException(
          ErrorCode.UNAUTHENTICATED,
          "the token has a space, a control character or a non-ASCII character");
    }
  }

  /**
   * Returns the options of an application. {@code urls} are separated by commas, as in PITON_URL.
   */
  public static ClientOptions of(String urls, String token) {
    return new ClientOptions(
        Stream.of(urls.split(",", -1)).map(String::strip).filter(url -> !url.isEmpty()).toList(),
        token,
        null,
        null,
        RoutingPolicy.APPLICATION,
        DEFAULT_TIMEOUT);
  }

  /** Returns the options of the node {@code name} for its upstream. */
  public static ClientOptions ofNode(
      String name, List<String> urls, String epoch, RoutingPolicy policy, Duration timeout) {
    return new ClientOptions(urls, null, epoch, name, policy, timeout);
  }

  /** Omits the token, which must not reach a log. */
  @Override
  public String toString() {
    return "ClientOptions[urls=" + urls + "]";
  }
}
