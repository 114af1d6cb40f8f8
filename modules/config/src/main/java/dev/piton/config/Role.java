package dev.piton.config;

import java.util.Locale;
import java.util.Optional;

/** A node's tier, from the top down. */
public enum Role {
  STORE,
  CENTRAL,
  REGION,
  HOST;

  /** Parses a role in any letter case. */
  public static Role parse(String text) {
    for (Role role : values()) {
      if (role.name().equalsIgnoreCase(text)) {
        return role;
      }
    }
    throw new IllegalArgumentException("expected store, central, region or host");
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the upstream tier, which a store does not have. */
  public Optional<Role> getUpstreamRole() {
    return switch (this) {
      case STORE -> Optional.empty();
      case CENTRAL -> Optional.of(STORE);
      case REGION -> Optional.of(CENTRAL);
      case HOST -> Optional.of(REGION);
    };
  }
}
