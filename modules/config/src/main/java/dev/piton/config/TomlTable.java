package dev.piton.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * A table of a TOML file. Every failure is a {@link ConfigException} that names the file, the key
 * and the value. A parser passed to a getter rejects a value with IllegalArgumentException.
 */
public final class TomlTable {
  private static final TomlMapper MAPPER = new TomlMapper();
  private static final long MAX_FILE_BYTES = 16 << 20;
  private static final int MAX_QUOTED_LENGTH = 200;

  private final Path file;
  private final String keyPrefix;
  private final JsonNode node;

  private TomlTable(Path file, String keyPrefix, JsonNode node) {
    this.file = file;
    this.keyPrefix = keyPrefix;
    this.node = node;
  }

  public static TomlTable read(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new ConfigException(file, "the file exceeds maxFileBytes=" + MAX_FILE_BYTES);
      }
      String text = Files.readString(file);
      return new TomlTable(
          file, "", MAPPER.readTree(text.startsWith("\uFEFF") ? text.substring(1) : text));
    } catch (NoSuchFileException e) {
      throw new ConfigException(file, "no such file", e);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file, "the file is not UTF-8; save it as UTF-8", e);
    } catch (IOException e) {
      throw new ConfigException(file, "cannot read the file: " + e, e);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw new ConfigException(file, "invalid TOML" + line + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Rejects every other key, so that a misspelled key never silently selects a default. */
  public TomlTable allowKeys(String... keys) {
    Set<String> allowedKeys = new TreeSet<>(List.of(keys));
    for (String key : node.propertyNames()) {
      if (!allowedKeys.contains(key)) {
        throw createError(key, "unknown key; expected one of " + String.join(", ", allowedKeys));
      }
    }
    return this;
  }

  public boolean hasKey(String key) {
    return node.has(key);
  }

  /** Returns false if the key is absent. */
  public boolean isTrue(String key) {
    if (node.has(key) && !node.get(key).isBoolean()) {
      throw createError(key, "expected true or false, without quotes");
    }
    return node.path(key).asBoolean(false);
  }

  public <T> T getValue(String key, Function<String, T> parser) {
    return findValue(key, parser).orElseThrow(() -> createError(key, "a value is required"));
  }

  /** Parses a string, or the decimal form of an integer. */
  public <T> Optional<T> findValue(String key, Function<String, T> parser) {
    return Optional.ofNullable(node.get(key)).map(value -> parseScalar(key, value, parser));
  }

  /** Returns the elements of an array, or none if the key is absent. */
  public <T> List<T> getValues(String key, Function<String, T> parser) {
    List<T> values = new ArrayList<>();
    for (JsonNode element : getArray(key)) {
      values.add(parseScalar(key + "[" + values.size() + "]", element, parser));
    }
    return values;
  }

  /** Resolves a relative path against the directory of the file. */
  public Path resolvePath(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("expected a path");
    }
    // Each would silently become a directory of that name beside the file.
    if (text.startsWith("~") || text.startsWith("$") || text.contains("://")) {
      throw new IllegalArgumentException(
          "expected a plain path; ~ and variables are not expanded, and it is no URL");
    }
    return file.toAbsolutePath().resolveSibling(text).normalize();
  }

  /** Returns a nested table, which is empty if the key is absent. */
  public TomlTable getTable(String key) {
    return toTable(key, node.has(key) ? node.get(key) : MAPPER.createObjectNode());
  }

  public List<TomlTable> getTables(String key) {
    List<TomlTable> tables = new ArrayList<>();
    for (JsonNode element : getArray(key)) {
      tables.add(toTable(key + "[" + tables.size() + "]", element));
    }
    return tables;
  }

  public ConfigException createError(String key, String problem) {
    return createError(key, node.path(key), problem);
  }

  private ConfigException createError(String key, JsonNode value, String problem) {
    String text = value.isMissingNode() ? " is missing" : " = " + value;
    if (text.length() > MAX_QUOTED_LENGTH) {
      text = text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
    String printableKey = key.replaceAll("\\p{Cc}", "?");
    return new ConfigException(file, keyPrefix + printableKey + text + ": " + problem);
  }

  private JsonNode getArray(String key) {
    JsonNode value = node.path(key);
    if (!value.isMissingNode() && !value.isArray()) {
      throw createError(key, "expected an array");
    }
    return value;
  }

  private TomlTable toTable(String key, JsonNode value) {
    if (!value.isObject()) {
      throw createError(key, value, "expected a table");
    }
    return new TomlTable(file, keyPrefix + key + ".", value);
  }

  private <T> T parseScalar(String key, JsonNode value, Function<String, T> parser) {
    if (!value.isString() && !value.isIntegralNumber()) {
      throw createError(key, value, "expected an integer, or a string in quotes");
    }
    try {
      return parser.apply(value.asString());
    } catch (IllegalArgumentException e) {
      throw createError(key, value, String.valueOf(e.getMessage()));
    }
  }
}
