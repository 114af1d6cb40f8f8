package dev.piton.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The checker's own implementation of "Escaped names" in {@code docs/git.md}. */
final class ImportedNames {
  private static final Set<String> RESERVED_NAMES = Set.of(".", "..", ".git", ".piton");
  private static final int MAX_NAME_BYTES = 255;
  private static final Pattern ENCODED_BYTE = Pattern.compile("%(25|[89A-F][0-9A-F])");
  private static final Pattern ESCAPED_FORM =
      Pattern.compile("%%([\\x00-\\x7F&&[^%]]|" + ENCODED_BYTE + ")*");

  private ImportedNames() {}

  /** Returns the name that an import gives to the tree entry {@code gitName}. */
  static String toImportedName(byte[] gitName) {
    if (!requiresEscaping(gitName)) {
      return new String(gitName, UTF_8);
    }
    StringBuilder name = new StringBuilder("%%");
    for (byte value : gitName) {
      name.append(value < 0 || value == '%' ? "%%%02X".formatted(value) : (char) value);
    }
    return name.toString();
  }

  private static boolean requiresEscaping(byte[] gitName) {
    String text = new String(gitName, UTF_8);
    if (RESERVED_NAMES.contains(text) || !Arrays.equals(text.getBytes(UTF_8), gitName)) {
      return true;
    }
    if (!text.startsWith("%%")
        || gitName.length > MAX_NAME_BYTES
        || !ESCAPED_FORM.matcher(text).matches()) {
      return false;
    }
    String decoded =
        ENCODED_BYTE
            .matcher(text.substring(2))
            .replaceAll(match ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 16))));
    return requiresEscaping(decoded.getBytes(ISO_8859_1));
  }
}
