package dev.piton.config;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers of configuration values. Each throws IllegalArgumentException with the expected form. */
public final class Values {
  /** {@code sun_path} holds 108 bytes, and the JDK reserves two of them. */
  public static final int MAX_SOCKET_PATH_BYTES = 106;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final Pattern EPOCH = Pattern.compile("[0-9a-f]{16,64}");
  private static final Pattern SIZE =
      Pattern.compile("([0-9]{1,18}) ?(?:([kmgt])(i)?b|b)?", Pattern.CASE_INSENSITIVE);

  private Values() {}

  /** A node name is safe as a file name, in a certificate and in a header. */
  public static String parseName(String text) {
    if (!NAME.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit");
    }
    return text;
  }

  public static String createEpoch() {
    byte[] bytes = new byte[16];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public static String parseEpoch(String text) {
    String epoch = text.toLowerCase(Locale.ROOT);
    if (!EPOCH.matcher(epoch).matches()) {
      throw new IllegalArgumentException("expected 16 to 64 hexadecimal digits");
    }
    return epoch;
  }

  public static int parseInteger(String text, int min, int max) {
    long value = text.matches("[0-9]{1,10}") ? Long.parseLong(text) : -1;
    if (value < min || value > max) {
      throw new IllegalArgumentException("expected an integer in " + min + ".." + max);
    }
    return (int) value;
  }

  public static int parseRegion(String text) {
    return parseInteger(text, 0, 9999);
  }

  /** Parses a byte count with an optional unit: kB to TB are decimal, KiB to TiB binary. */
  public static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a size such as 1048576, \"512 MiB\" or \"2 GB\"");
    }
    String prefix = matcher.group(2);
    int exponent = prefix == null ? 0 : "kmgt".indexOf(prefix.toLowerCase(Locale.ROOT)) + 1;
    long unitBytes = Math.powExact(matcher.group(3) == null ? 1000L : 1024L, exponent);
    long unitCount = Long.parseLong(matcher.group(1));
    if (unitCount > Long.MAX_VALUE / unitBytes) {
      throw new IllegalArgumentException("the size exceeds " + Long.MAX_VALUE + " bytes");
    }
    return unitCount * unitBytes;
  }

  /** Parses the URL of another node. Nodes authenticate each other by TLS, so it must be https. */
  public static URI parseNodeUrl(String text) {
    String expected = "expected https://HOST:PORT";
    try {
      URI url = new URI(text);
      if (!"https".equalsIgnoreCase(url.getScheme())
          || url.getHost() == null
          || url.getRawUserInfo() != null
          || url.getRawQuery() != null
          || !url.getRawPath().matches("/?")) {
        throw new IllegalArgumentException(expected);
      }
      return HostPort.parse(url.getHost() + ":" + (url.getPort() < 0 ? 443 : url.getPort()))
          .toUrl("https");
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(expected, e);
    }
  }

  public static boolean isValidSocketPath(Path path) {
    return path.toString().getBytes(StandardCharsets.UTF_8).length <= MAX_SOCKET_PATH_BYTES;
  }
}
