package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Digest;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The one-to-one mapping between the names in Git trees, which are bytes, and Piton's names.
 *
 * <p>A name is escaped if it is reserved, is not UTF-8, or is itself the escaped form of another
 * name. The escaped form is {@code %%} and then the name, with '%' and every non-ASCII byte
 * percent-encoded. If that is too long, it is {@code %%=} and the name in base64url, or else {@code
 * %%#} and its SHA-256, which only the importing changeset can reverse. Every other name maps to
 * itself.
 */
public final class GitNames {
  private static final String PREFIX = "%%";
  private static final String BASE64_PREFIX = PREFIX + "=";
  private static final Pattern BASE64_NAME =
      Pattern.compile(BASE64_PREFIX + "(?:[\\w-]{4})*+(?:[\\w-]{2,3})?");
  private static final String HASH_PREFIX = PREFIX + "#";
  private static final Pattern HASHED_NAME = Pattern.compile(HASH_PREFIX + "[0-9a-f]{64}");
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  /** No name up to this length is hashed. */
  public static final int MAX_REVERSIBLE_BYTES =
      (Limits.MAX_NAME_BYTES - BASE64_PREFIX.length()) * 3 / 4;

  private GitNames() {}

  /** The result may still be illegal: too long, or empty or with a slash in a corrupt tree. */
  public static String escapeName(byte[] gitName) {
    return needsEscaping(gitName) ? encodeName(gitName) : new String(gitName, UTF_8);
  }

  public static boolean isHashedName(String name) {
    return name.startsWith(HASH_PREFIX) && HASHED_NAME.matcher(name).matches();
  }

  /** Leaves a hashed name unchanged. */
  public static byte[] unescapeName(String name) {
    return decodeName(name).orElseGet(() -> name.getBytes(UTF_8));
  }

  public static boolean hasEscapedName(RepositoryPath path) {
    return path.toString().contains(PREFIX)
        && path.getComponents().stream().anyMatch(GitNames::isEscapedName);
  }

  private static boolean isEscapedName(String name) {
    return isHashedName(name) || decodeName(name).isPresent();
  }

  private static boolean needsEscaping(byte[] gitName) {
    String text = new String(gitName, UTF_8);
    if (text.isEmpty() || text.contains("/") || text.contains("\0")) {
      return false;
    }
    return !Arrays.equals(text.getBytes(UTF_8), gitName)
        || RepositoryPath.isReservedName(text)
        || isEscapedName(text);
  }

  private static String encodeName(byte[] gitName) {
    StringBuilder name = new StringBuilder(PREFIX);
    for (byte value : gitName) {
      if (value < 0 || value == '%') {
        name.append('%').append(HEX.toHexDigits(value));
      } else {
        name.append((char) value);
      }
    }
    if (name.length() <= Limits.MAX_NAME_BYTES) {
      return name.toString();
    }
    return gitName.length > MAX_REVERSIBLE_BYTES && gitName.length <= Limits.MAX_NAME_BYTES
        ? HASH_PREFIX + Digest.compute(gitName)
        : BASE64_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(gitName);
  }

  /** Returns the Git name that escapes to exactly {@code name}, if there is one. */
  private static Optional<byte[]> decodeName(String name) {
    if (!name.startsWith(PREFIX) || name.length() > Limits.MAX_NAME_BYTES) {
      return Optional.empty();
    }
    return Optional.of(
            BASE64_NAME.matcher(name).matches()
                ? Base64.getUrlDecoder().decode(name.substring(BASE64_PREFIX.length()))
                : decodePercents(name))
        .filter(gitName -> encodeName(gitName).equals(name) && needsEscaping(gitName));
  }

  private static byte[] decodePercents(String name) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int index = PREFIX.length();
    while (index < name.length()) {
      if (name.charAt(index) == '%'
          && index + 2 < name.length()
          && HexFormat.isHexDigit(name.charAt(index + 1))
          && HexFormat.isHexDigit(name.charAt(index + 2))) {
        bytes.write(HexFormat.fromHexDigits(name, index + 1, index + 3));
        index += 3;
      } else {
        bytes.write(name.charAt(index++));
      }
    }
    return bytes.toByteArray();
  }
}
