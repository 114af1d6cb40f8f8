package dev.piton.sim.trace;

import dev.piton.sim.InvalidInputException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Typed access to one JSON object of a trace. Every error names the line, field and value. */
final class TraceFields {
  private static final int MAX_QUOTED_LENGTH = 80;

  private final String location;
  private final String prefix;
  private final Map<String, JsonNode> fields = new HashMap<>();

  TraceFields(String location, String prefix, JsonNode object) {
    this.location = location;
    this.prefix = prefix;
    if (!object.isObject()) {
      throw new InvalidInputException(
          "%s: %s%s is not a JSON object".formatted(location, prefix, quote(object)));
    }
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!field.getValue().isNull()) {
        fields.put(field.getKey().strip().toLowerCase(Locale.ROOT), field.getValue());
      }
    }
  }

  boolean has(String name) {
    return fields.containsKey(name);
  }

  double getNumber(String name, long max) {
    return getNumber(name, 0, max);
  }

  double getNumber(String name, long min, long max) {
    JsonNode value = fields.get(name);
    if (value == null
        || !value.isNumber()
        || value.doubleValue() < min
        || value.doubleValue() > max) {
      throw reject(name, "a number from " + min + " to " + max);
    }
    return value.doubleValue();
  }

  int getInt(String name, int max) {
    double value = getNumber(name, max);
    if (value != Math.rint(value)) {
      throw reject(name, "an integer");
    }
    return (int) value;
  }

  /** Returns the low 64 bits, so that unsigned 64-bit seeds work. */
  long getSeed(String name) {
    JsonNode value = fields.get(name);
    if (value == null || !value.canConvertToExactIntegral()) {
      throw reject(name, "an integer");
    }
    return value.bigIntegerValue().longValue();
  }

  boolean getBoolean(String name) {
    JsonNode value = fields.get(name);
    if (value == null || !value.isBoolean()) {
      throw reject(name, "true or false");
    }
    return value.booleanValue();
  }

  String getString(String name) {
    JsonNode value = fields.get(name);
    if (value == null || !value.isString()) {
      throw reject(name, "a string");
    }
    return value.stringValue();
  }

  @Nullable String findString(String name) {
    return has(name) ? getString(name) : null;
  }

  <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    return getChoice(name, List.of(type.getEnumConstants()));
  }

  <E extends Enum<E>> E getChoice(String name, List<E> choices) {
    String text = getString(name).strip();
    for (E choice : choices) {
      if (formatKeyword(choice).equalsIgnoreCase(text)) {
        return choice;
      }
    }
    throw reject(name, "one of " + choices.stream().map(TraceFields::formatKeyword).toList());
  }

  static String formatKeyword(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  List<String> getStrings(String name) {
    List<String> strings = new ArrayList<>();
    for (JsonNode element : getArray(name)) {
      if (!element.isString()) {
        throw reject(name, "an array of strings");
      }
      strings.add(element.stringValue());
    }
    return strings;
  }

  List<TraceFields> getObjects(String name) {
    List<TraceFields> objects = new ArrayList<>();
    for (JsonNode element : getArray(name)) {
      objects.add(new TraceFields(location, name + "[" + objects.size() + "].", element));
    }
    return objects;
  }

  InvalidInputException reject(String name, String expected) {
    JsonNode value = fields.get(name);
    return new InvalidInputException(
        "%s: %s%s%s; expected %s"
            .formatted(
                location,
                prefix,
                name,
                value == null ? " is missing" : "=" + quote(value),
                expected));
  }

  private JsonNode getArray(String name) {
    JsonNode value = fields.get(name);
    if (value == null || !value.isArray()) {
      throw reject(name, "an array");
    }
    return value;
  }

  private static String quote(JsonNode value) {
    String json = value.toString();
    return json.length() <= MAX_QUOTED_LENGTH ? json : json.substring(0, MAX_QUOTED_LENGTH) + "...";
  }
}
