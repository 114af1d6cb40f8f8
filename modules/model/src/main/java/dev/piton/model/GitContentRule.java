package dev.piton.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code .gitattributes} and {@code .gitmodules} that {@code git fsck} rejects. Git
 * ids depend on this rule, so a stricter one must be added beside it.
 */
public final class GitContentRule {
  private static final int MAX_ATTRIBUTES_BYTES = 100 << 20;
  private static final int MAX_ATTRIBUTES_LINE_BYTES = 2047;

  /** Below Git's limit, since the file is parsed in memory. It holds about 100,000 submodules. */
  private static final int MAX_MODULES_BYTES = 8 << 20;

  private static final Pattern PARENT_COMPONENT =
      Pattern.compile("(?:^|[/\\\\])\\.\\.(?:\\z|[/\\\\])");
  private static final Pattern RELATIVE_URL = Pattern.compile("\\.\\.?[/\\\\]|git://");
  private static final Pattern ESCAPING_URL =
      Pattern.compile("(?:\\.[/\\\\])*+\\.\\.[/\\\\](?:\\.\\.?[/\\\\])*+[:/]");
  private static final Pattern CURL_URL =
      Pattern.compile("(?:http|ftp)s?:(?::(.*)|//.*)", Pattern.DOTALL);
  private static final Pattern VALID_URL =
      Pattern.compile(
          "[A-Za-z][A-Za-z0-9+.-]*+://(?:[^@/?#]*+@)?(?:[\\w.-]++|\\[[\\w.:-]++])(?::[0-9]{0,5})?(?:[/?#].*)?",
          Pattern.DOTALL);
  private static final Pattern MALFORMED_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");
  private static final Pattern NEWLINE = Pattern.compile("\n|%0[aA]");

  private GitContentRule() {}

  /** Returns why Git rejects {@code value} under {@code name}, or null. Reads no other file. */
  public static @Nullable String findViolation(
      String name, TreeValue value, Function<ObjectId, StoredObject> reader) {
    if (!(value instanceof TreeValue.File(FileMode mode, BlobRef blob))
        || mode == FileMode.SYMLINK) {
      return null;
    }
    boolean isModules = GitPathRule.isModulesName(name);
    if (!isModules && !GitPathRule.isAttributesName(name)) {
      return null;
    }
    int maxBytes = isModules ? MAX_MODULES_BYTES : MAX_ATTRIBUTES_BYTES;
    if (blob.sizeBytes() > maxBytes) {
      return "size_bytes=" + blob.sizeBytes() + " exceeds " + maxBytes;
    }
    List<BlobId> ids =
        blob.manifest() == null
            ? List.of(blob.id())
            : Manifest.decode(reader.apply(blob.manifest())).chunks();
    Stream<byte[]> chunks = ids.stream().map(id -> reader.apply(id).decode());
    return isModules
        ? findModulesViolation(
            chunks.map(chunk -> new String(chunk, ISO_8859_1)).collect(Collectors.joining()))
        : findAttributesViolation(chunks.iterator());
  }

  /** Git stops reading at NUL. */
  private static @Nullable String findAttributesViolation(Iterator<byte[]> chunks) {
    int lineBytes = 0;
    while (chunks.hasNext()) {
      for (byte value : chunks.next()) {
        if (value == 0) {
          return null;
        }
        lineBytes = value == '\n' ? 0 : lineBytes + 1;
        if (lineBytes > MAX_ATTRIBUTES_LINE_BYTES) {
          return "a line exceeds " + MAX_ATTRIBUTES_LINE_BYTES + " bytes";
        }
      }
    }
    return null;
  }

  private static @Nullable String findModulesViolation(String text) {
    GitConfigParser parser = new GitConfigParser(text);
    String checkedSection = "";
    for (GitConfigParser.Entry entry = parser.readEntry();
        entry != null;
        entry = parser.readEntry()) {
      if (!entry.section().startsWith("submodule.")) {
        continue;
      }
      if (!entry.section().equals(checkedSection)) {
        String name = entry.section().substring("submodule.".length());
        if (name.isEmpty() || PARENT_COMPONENT.matcher(name).find()) {
          return "a submodule has name=" + PitonException.quoteValue(name);
        }
      }
      checkedSection = entry.section();
      if (entry.value() != null && isRejectedValue(entry.key(), entry.value())) {
        return "a submodule has " + entry.key() + "=" + PitonException.quoteValue(entry.value());
      }
    }
    return null;
  }

  private static boolean isRejectedValue(String key, String value) {
    return switch (key) {
      case "url" -> value.startsWith("-") || isRejectedUrl(value);
      case "path" -> value.startsWith("-");
      case "update" -> value.startsWith("!");
      default -> false;
    };
  }

  /** The union of the rules before and since Git 2.44. */
  private static boolean isRejectedUrl(String url) {
    if (RELATIVE_URL.matcher(url).lookingAt()) {
      return NEWLINE.matcher(url).find() || ESCAPING_URL.matcher(url).lookingAt();
    }
    Matcher curl = CURL_URL.matcher(url);
    return curl.matches()
        && (NEWLINE.matcher(url).find()
            || MALFORMED_ESCAPE.matcher(url).find()
            || !VALID_URL.matcher(requireNonNullElse(curl.group(1), url)).matches());
  }
}
