package dev.piton.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Revision;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.net.URLDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request's query. Parsing is strict, because a lenient reading of a misspelled name or of
 * malformed UTF-8 would execute a different query than the one requested. Immutable.
 */
public final class QueryParameters {
  private final Map<String, List<String>> values;

  private QueryParameters(Map<String, List<String>> values) {
    this.values = values;
  }

  /**
   * Throws INVALID_REQUEST for malformed text and for a name outside {@code knownNames}, unless
   * that is null.
   */
  static QueryParameters parse(@Nullable String query, @Nullable List<String> knownNames) {
    Map<String, List<String>> values = new HashMap<>();
    for (String pair : query == null ? new String[0] : query.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      int separatorIndex = pair.indexOf('=');
      String name =
          decodeText("parameter", separatorIndex < 0 ? pair : pair.substring(0, separatorIndex));
      if (knownNames != null && !knownNames.contains(name)) {
        throw PitonException.invalidRequest(
            "parameter=" + PitonException.quoteValue(name) + " is not one of " + knownNames);
      }
      String value = separatorIndex < 0 ? "" : decodeText(name, pair.substring(separatorIndex + 1));
      values.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(value);
    }
    return new QueryParameters(values);
  }

  /**
   * Parses a form that holds a token. Unknown names are ignored, as OAuth requires, and no error
   * quotes it.
   */
  public static QueryParameters parseForm(byte[] body) {
    try {
      return parse(new String(body, UTF_8), null);
    } catch (PitonException _) {
      throw PitonException.invalidRequest("the body is not a form of percent-encoded UTF-8");
    }
  }

  private static String decodeText(String name, String text) {
    try {
      // Latin-1 maps bytes to characters one to one, so that the strict decoder sees the bytes.
      String bytes = URLDecoder.decode(new String(text.getBytes(UTF_8), ISO_8859_1), ISO_8859_1);
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw createError(name, text, "percent-encoded UTF-8");
    }
  }

  /** Returns the value of a parameter that may not be repeated, or null. */
  public @Nullable String findText(String name) {
    List<String> all = values.get(name);
    if (all != null && all.size() > 1) {
      throw PitonException.invalidRequest(
          "parameter=" + name + " has " + all.size() + " values, expected one");
    }
    return all == null ? null : all.getFirst();
  }

  public String getText(String name) {
    String text = findText(name);
    if (text == null) {
      throw PitonException.invalidRequest("parameter=" + name + " is required");
    }
    return text;
  }

  public List<String> getTexts(String name) {
    return values.getOrDefault(name, List.of());
  }

  public long getNumber(String name) {
    return parseNumber(name, getText(name));
  }

  public boolean getFlag(String name) {
    String text = findText(name);
    if (text != null && !text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw createError(name, text, "true or false");
    }
    return Boolean.parseBoolean(text);
  }

  /** Defaults to main. */
  public Revision getRevision(String name) {
    String text = findText(name);
    return text == null ? Revision.main() : Revision.parse(text);
  }

  /** Returns each path that the query selects, as it is spelled. */
  List<String> listPathTexts() {
    return values.getOrDefault("path", List.of());
  }

  public RepositoryPath getPath() {
    return RepositoryPath.parseSelector(getText("path"));
  }

  public List<RepositoryPath> getPaths() {
    return getPaths("path");
  }

  /** An empty value, as from an unset shell variable, would exclude everything. */
  public List<RepositoryPath> getExcludedPaths() {
    if (values.getOrDefault("exclude", List.of()).contains("")) {
      throw createError("exclude", "", "a path");
    }
    return getPaths("exclude");
  }

  public List<RepositoryPath> getPaths(String name) {
    return values.getOrDefault(name, List.of()).stream()
        .map(RepositoryPath::parseSelector)
        .toList();
  }

  /** Throws INVALID_REQUEST unless {@code text} is a non-negative decimal number. */
  public static long parseNumber(String name, String text) {
    boolean isValid = !text.isEmpty() && text.length() <= 18;
    for (int index = 0; isValid && index < text.length(); index++) {
      isValid = text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }
    if (!isValid) {
      throw createError(name, text, "a non-negative integer");
    }
    return Long.parseLong(text);
  }

  private static PitonException createError(String name, String text, String expected) {
    return PitonException.invalidRequest(
        name + "=" + PitonException.quoteValue(text) + " is not " + expected);
  }
}
