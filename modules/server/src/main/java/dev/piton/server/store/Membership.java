package dev.piton.server.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.api.Caller;
import dev.piton.client.PitonClient;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The stores that vote, as the leader knows them: the response of every {@link Operation}.
 *
 * @param version changes with each operation and each term
 * @param layout the failures that the voters survive, in words; null from a leader of 0.6.0
 */
public record Membership(
    String leader, List<String> voters, String version, @Nullable String layout) {
  private static final int MAX_ATTEMPT_COUNT = 3;

  public Membership {
    voters = List.copyOf(voters);
  }

  /** An administrative request. Each is safe to repeat. */
  public enum Operation {
    LIST,
    ADD,
    REMOVE,
    HANDOVER;

    String getPath() {
      return "/v1/stores/" + name().toLowerCase(Locale.ROOT);
    }

    public Membership sendRequest(PitonClient client, Caller caller, @Nullable String storeName) {
      return sendRequest(client, caller, storeName, false);
    }

    /**
     * Runs the operation against the current version, so that no delayed copy of the request takes
     * effect later.
     *
     * @param storeName required by ADD and REMOVE
     */
    public Membership sendRequest(
        PitonClient client,
        Caller caller,
        @Nullable String storeName,
        boolean allowsRegionMajority) {
      for (int attemptCount = 1; ; attemptCount++) {
        try {
          return forwardRequest(
              client, caller, new Request(storeName, null, allowsRegionMajority ? true : null));
        } catch (PitonException e) {
          if (attemptCount == MAX_ATTEMPT_COUNT || e.getReason() != ErrorReason.STALE_VERSION) {
            throw e;
          }
        }
      }
    }

    /**
     * Adds an absent version, but never renews one: a node may have been paused since its client
     * gave up.
     */
    Membership forwardRequest(PitonClient client, Caller caller, Request request) {
      Request versioned =
          this == LIST || request.expectedVersion() != null
              ? request
              : new Request(
                  request.name(),
                  LIST.sendRequest(client, caller, null).version(),
                  request.allowRegionMajority());
      return this == LIST
          ? client.postShortJson(caller, getPath(), versioned, Membership.class)
          : client.postJson(caller, getPath(), versioned, Membership.class);
    }
  }

  /**
   * @param allowRegionMajority omitted unless it is true, since a store of 0.6.0 rejects it
   */
  record Request(
      @Nullable String name,
      @Nullable String expectedVersion,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean allowRegionMajority) {}
}
