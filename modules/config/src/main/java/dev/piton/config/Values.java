package dev.piton.config;

import java.math.BigDecimal;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parsers of configuration values. Each throws IllegalArgumentException with the expected form. */
public final class Values {
  /** {@code sun_path} holds 108 bytes, and the JDK reserves two of them. */
  public static final int MAX_SOCKET_PATH_BYTES = 106;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final Pattern EPOCH = Pattern.compile("[0-9a-f]{16,64}");
  private static final Pattern SIZE =
      Pattern.compile(
          "([0-9]{1,18}(?:\\.[0-9]{1,18})?)\\h*(b|([kmgt])(b|ib?))?", Pattern.CASE_INSENSITIVE);

  /** A smaller number without a unit was meant as megabytes or gigabytes. */
  private static final long MIN_SIZE_WITHOUT_UNIT = 1_000_000;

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

  /** Parses a byte count, or a number with a unit: kB to TB are decimal, KiB to TiB binary. */
  public static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a size such as \"512 MiB\", \"1.5 GiB\" or \"2 GB\"");
    }
    BigDecimal number = new BigDecimal(matcher.group(1));
    String prefix = matcher.group(3);
    BigDecimal sizeBytes =
        prefix == null
            ? number
            : BigDecimal.valueOf(matcher.group(4).equalsIgnoreCase("b") ? 1000 : 1024)
                .pow("kmgt".indexOf(prefix.toLowerCase(Locale.ROOT)) + 1)
                .multiply(number);
    if (sizeBytes.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new IllegalArgumentException("the size exceeds " + Long.MAX_VALUE + " bytes");
    }
    if ((prefix == null && number.scale() > 0)
        || (matcher.group(2) == null && needsUnit(sizeBytes.longValue()))) {
      throw new IllegalArgumentException(
          "expected a unit, as in \"%1$s MiB\" or \"%1$s GiB\"".formatted(matcher.group(1)));
    }
    return sizeBytes.longValue();
  }

  /** Returns a value that {@link #parseSize} reads as {@code sizeBytes}. */
  static @Nullable Object formatSize(@Nullable Long sizeBytes) {
    return sizeBytes != null && needsUnit(sizeBytes) ? sizeBytes + " B" : sizeBytes;
  }

  private static boolean needsUnit(long sizeBytes) {
    return sizeBytes > 0 && sizeBytes < MIN_SIZE_WITHOUT_UNIT;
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
          || url.getRawFragment() != null
          || !url.getRawPath().matches("/?")) {
        throw new IllegalArgumentException(expected);
      }
      return HostPort.parseDestination(
              url.getHost() + ":" + (url.getPort() < 0 ? 443 : url.getPort()))
          .toUrl("https");
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(expected, e);
    }
  }

  public static boolean isValidSocketPath(Path path) {
    return path.toString().getBytes(StandardCharsets.UTF_8).length <= MAX_SOCKET_PATH_BYTES;
  }
}
