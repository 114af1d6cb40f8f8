package dev.piton.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved TCP address. An IPv6 {@code host} has no brackets. */
public record HostPort(String host, int port) {
  private static final String LABEL = "[a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?";

  /** The last label is not a number, so a mistyped IPv4 address is no name. */
  private static final Pattern HOST_NAME =
      Pattern.compile("(?=.{1,253}$)(?:" + LABEL + "\\.)*(?![0-9]+\\.?$)" + LABEL + "\\.?");

  private static final Pattern ADDRESS = Pattern.compile("(?:\\[(.+)]|([^:]+)):([0-9]{1,5})");

  public HostPort {
    host = parseHost(host);
    if (port < 1 || port > 65535) {
      throw new IllegalArgumentException("port=" + port + " is outside 1..65535");
    }
  }

  /** Parses {@code host:port} or {@code [ipv6]:port}. */
  public static HostPort parse(String text) {
    Matcher matcher = ADDRESS.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected HOST:PORT");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new HostPort(host, Integer.parseInt(matcher.group(3)));
  }

  /** As {@link #parse}, for an address that another node connects to. */
  public static HostPort parseDestination(String text) {
    HostPort address = parse(text);
    var _ = parseDestinationHost(address.host());
    return address;
  }

  /** Validates a DNS name or IP literal, and returns it in lower case and without brackets. */
  public static String parseHost(String text) {
    String host = text.toLowerCase(Locale.ROOT).replaceFirst("^\\[(.*)]$", "$1");
    // The JDK would read 10.1.7 as 10.1.0.7, and other programs 010.0.0.1 as octal.
    boolean isAddress =
        isIpLiteral(host)
            && (host.contains(":") || InetAddress.ofLiteral(host).getHostAddress().equals(host));
    if (!isAddress && !HOST_NAME.matcher(host).matches()) {
      throw new IllegalArgumentException(
          "expected a DNS name or a full IP address, without a scheme or a port");
    }
    return host;
  }

  /** As {@link #parseHost}, for a host that another node connects to. */
  public static String parseDestinationHost(String text) {
    String host = parseHost(text);
    if (isIpLiteral(host)
        && (InetAddress.ofLiteral(host).isAnyLocalAddress()
            || InetAddress.ofLiteral(host).isMulticastAddress())) {
      throw new IllegalArgumentException(
          "expected the address of one machine, to which others connect; only `bind` of a topology"
              + " and `listen` of a node take a wildcard");
    }
    return host;
  }

  public static boolean isIpLiteral(String host) {
    try {
      var _ = InetAddress.ofLiteral(host);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Decides without a DNS query: a name other than localhost is never loopback. */
  public boolean isLoopback() {
    return host.equals("localhost")
        || (isIpLiteral(host) && InetAddress.ofLiteral(host).isLoopbackAddress());
  }

  public InetSocketAddress resolveAddress() {
    return new InetSocketAddress(host, port);
  }

  public URI toUrl(String scheme) {
    return URI.create(scheme + "://" + this);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
