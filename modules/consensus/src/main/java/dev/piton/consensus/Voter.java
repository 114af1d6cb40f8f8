package dev.piton.consensus;

import java.util.regex.Pattern;

/**
 * A voting replica.
 *
 * @param nodeId the store's name
 * @param host the host name or IPv4 address at which other voters reach its Raft port
 */
public record Voter(String nodeId, String host, int port) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,252}");

  public Voter {
    if (!NAME.matcher(nodeId).matches()) {
      throw new IllegalArgumentException("nodeId=" + nodeId + " does not match " + NAME);
    }
    if (!NAME.matcher(host).matches()) {
      throw new IllegalArgumentException("host=" + host + " is not a host name or IPv4 address");
    }
    if (port < 1 || port > 65535) {
      throw new IllegalArgumentException("port=" + port + " is not between 1 and 65535");
    }
  }
}
