package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.PitonException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;
import org.eclipse.jgit.util.RawParseUtils;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a commit's text as {@code git log} does.
 *
 * @param name the value of the commit's {@code encoding} header; null without one
 */
record CommitEncoding(@Nullable String name) {
  /** The names that iconv and Java resolve differently. In Java, cp932 is IBM's code page. */
  private static final Map<String, String> ALIASES =
      Map.of(
          "cp874",
          "ms874",
          "cp932",
          "ms932",
          "cp949",
          "ms949",
          "cp950",
          "ms950",
          "latin-1",
          "iso-8859-1");

  private static final char ESCAPE = 0x1b;

  boolean isDeclaredUtf8() {
    return UTF_8.equals(findCharset());
  }

  /** Throws INVALID_REQUEST if the text is valid neither in a declared encoding nor as UTF-8. */
  String decodeText(byte[] raw, int start, int end) {
    if (name == null || isDeclaredUtf8()) {
      return RawParseUtils.decode(UTF_8, raw, start, end);
    }
    Charset charset = findCharset();
    String text = charset == null ? null : decodeStrictly(charset, raw, start, end);
    text = text != null ? text : decodeStrictly(UTF_8, raw, start, end);
    // Text in a 7-bit encoding with escape sequences is also valid UTF-8.
    if (text == null || (charset == null && text.indexOf(ESCAPE) >= 0)) {
      throw PitonException.invalidRequest(
          "its text cannot be converted from encoding=%s; correct it with `git replace --edit`"
              .formatted(PitonException.quoteValue(name)));
    }
    return text;
  }

  private @Nullable Charset findCharset() {
    return name == null
        ? null
        : Charset.forName(ALIASES.getOrDefault(name.toLowerCase(Locale.ROOT), name), null);
  }

  private static @Nullable String decodeStrictly(Charset charset, byte[] raw, int start, int end) {
    try {
      return charset.newDecoder().decode(ByteBuffer.wrap(raw, start, end - start)).toString();
    } catch (CharacterCodingException _) {
      return null;
    }
  }
}
