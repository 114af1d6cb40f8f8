package dev.piton.server.store;

import dev.piton.api.Caller;
import dev.piton.client.PitonClient;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The stores that vote, as the leader knows them: the response of every {@link Operation}. */
public record Membership(String leader, List<String> voters) {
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

    /**
     * @param storeName required by ADD and REMOVE
     */
    public Membership sendRequest(PitonClient client, Caller caller, @Nullable String storeName) {
      return client.postJson(caller, getPath(), new Request(storeName), Membership.class);
    }
  }

  record Request(@Nullable String name) {}
}
