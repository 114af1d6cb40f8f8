package dev.piton.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved TCP address. An IPv6 {@code host} has no brackets. */
public record HostPort(String host, int port) {
  private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,252}");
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

  /** Validates a DNS name or IP literal and returns it in lower case. */
  public static String parseHost(String host) {
    if (!HOST_NAME.matcher(host).matches() && !isIpLiteral(host)) {
      throw new IllegalArgumentException("expected a DNS name or an IP address");
    }
    return host.toLowerCase(Locale.ROOT);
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
