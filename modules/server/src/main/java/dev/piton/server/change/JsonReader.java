package dev.piton.server.change;

import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads one JSON request as a stream. A wrong type, a repeated field and malformed text are
 * INVALID_REQUEST, and a field whose value is null counts as absent. Not thread-safe.
 */
public final class JsonReader {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Limits.MAX_REQUEST_BYTES).build())
          .build();

  private final JsonParser parser;

  private JsonReader(JsonParser parser) {
    this.parser = parser;
  }

  /** Reads an object whose fields are short strings, with names among {@code knownFields}. */
  public static Map<String, String> readTextFields(InputStream body, String... knownFields)
      throws IOException {
    return readDocument(
        body,
        reader -> {
          Map<String, String> fields = new HashMap<>();
          reader.readObject(
              "request",
              field -> {
                if (!List.of(knownFields).contains(field)) {
                  throw createUnknownFieldError(field);
                }
                fields.put(field, reader.readTextOrNumber(field));
              });
          return fields;
        });
  }

  /** Throws INVALID_REQUEST if {@code value} is null. */
  public static <T> T requireField(String field, @Nullable T value) {
    if (value == null) {
      throw PitonException.invalidRequest("field=" + field + " is required");
    }
    return value;
  }

  static <T> T readDocument(InputStream body, Function<JsonReader, T> valueReader)
      throws IOException {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), body)) {
      parser.nextToken();
      T value = valueReader.apply(new JsonReader(parser));
      if (parser.nextToken() != null) {
        throw PitonException.invalidRequest("the request has text after its JSON object");
      }
      return value;
    } catch (JacksonIOException e) {
      if (e.getCause() instanceof CharConversionException) {
        throw createSyntaxError("the request", e);
      }
      throw e.getCause();
    } catch (JacksonException e) {
      throw createSyntaxError("the request", e);
    }
  }

  static PitonException createUnknownFieldError(String field) {
    return PitonException.invalidRequest(
        "field=" + PitonException.quoteValue(field) + " is unknown");
  }

  /** Calls {@code fieldReader} with each field's name, positioned at its value. */
  void readObject(String name, Consumer<String> fieldReader) {
    checkToken(name, JsonToken.START_OBJECT, "an object");
    while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
      String field = parser.currentName();
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        fieldReader.accept(field);
      }
    }
  }

  <T> List<T> readArray(String field, int maxCount, Supplier<T> elementReader) {
    checkToken(field, JsonToken.START_ARRAY, "an array");
    List<T> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      Limits.checkLimit(field + " count", elements.size() + 1L, maxCount);
      elements.add(elementReader.get());
    }
    return elements;
  }

  /** Reads a short string, or an integer as text: a revision may be a sequence number. */
  String readTextOrNumber(String field) {
    return parser.currentToken() == JsonToken.VALUE_NUMBER_INT
        ? parser.getString()
        : readText(field, Limits.MAX_AUTHOR_BYTES);
  }

  boolean readBoolean(String field) {
    if (parser.currentToken() == JsonToken.VALUE_FALSE) {
      return false;
    }
    checkToken(field, JsonToken.VALUE_TRUE, "a boolean");
    return true;
  }

  /** Throws TOO_LARGE as soon as the string has more characters than {@code maxBytes}. */
  String readText(String field, int maxBytes) {
    checkToken(field, JsonToken.VALUE_STRING, "a string");
    StringWriter text =
        new StringWriter() {
          @Override
          public void write(char[] characters, int offset, int length) {
            Limits.checkLimit(
                field + " length_bytes", (long) getBuffer().length() + length, maxBytes);
            super.write(characters, offset, length);
          }
        };
    parser.readString(text);
    return text.toString();
  }

  ContentBuffer readUtf8(String field) {
    checkToken(field, JsonToken.VALUE_STRING, "a string");
    ContentBuffer content = new ContentBuffer();
    try (Writer writer = new Utf8Writer(field, content)) {
      parser.readString(writer);
    } catch (IOException e) {
      throw JacksonIOException.construct(e);
    }
    return content;
  }

  ContentBuffer readBase64(String field) {
    checkToken(field, JsonToken.VALUE_STRING, "a string");
    ContentBuffer content = new ContentBuffer();
    try {
      parser.readBinaryValue(content);
    } catch (StreamReadException e) {
      throw createSyntaxError("field=" + field, e);
    }
    return content;
  }

  private void checkToken(String field, JsonToken expected, String description) {
    JsonToken token = parser.currentToken();
    if (token != expected) {
      String actual =
          token == null
              ? "an empty body"
              : token == JsonToken.VALUE_STRING
                  ? "a string"
                  : PitonException.quoteValue(parser.getString());
      throw PitonException.invalidRequest(field + " is " + actual + ", expected " + description);
    }
  }

  private static PitonException createSyntaxError(String subject, JacksonException cause) {
    String position =
        cause.getLocation() == null ? "" : " at offset=" + cause.getLocation().getByteOffset();
    return new PitonException(
        ErrorCode.INVALID_REQUEST,
        subject + " is malformed" + position + ": " + cause.getOriginalMessage(),
        cause);
  }
}
