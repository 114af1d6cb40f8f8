package dev.piton.client.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.api.DraftState;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.LogEntry;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * The JSON form of the API's records: snake_case fields, and ids, paths, modes and times as
 * strings.
 */
public final class Json {
  public static final JsonMapper MAPPER = createMapper();

  /** Omits the fields of an option that was not requested. */
  @SuppressWarnings("UnusedMethod") // Jackson matches the methods by name.
  private interface OptionalLogFields {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    Object files();

    @JsonInclude(JsonInclude.Include.NON_NULL)
    Object filesNext();
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  private interface OptionalDiffFields {}

  private Json() {}

  private static JsonMapper createMapper() {
    SimpleModule module = new SimpleModule();
    addStringType(module, ChangesetId.class, ChangesetId::toString, ChangesetId::parse);
    addStringType(module, TreeId.class, TreeId::toString, TreeId::parse);
    addStringType(module, BlobId.class, BlobId::toString, BlobId::parse);
    addStringType(module, RepositoryPath.class, RepositoryPath::toString, RepositoryPath::of);
    addStringType(module, DraftState.class, DraftState::getWireName, DraftState::parse);
    addStringType(module, FileMode.class, FileMode::getWireName, FileMode::parse);
    addStringType(
        module,
        OffsetDateTime.class,
        DateTimeFormatter.ISO_OFFSET_DATE_TIME::format,
        OffsetDateTime::parse);
    // A newer server may add fields, and an older one lacks them.
    return JsonMapper.builder()
        .addModule(module)
        .addMixIn(LogEntry.class, OptionalLogFields.class)
        .addMixIn(DiffPage.File.class, OptionalDiffFields.class)
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .build();
  }

  private static <T> void addStringType(
      SimpleModule module,
      Class<T> type,
      Function<T, String> formatter,
      Function<String, T> parser) {
    module.addSerializer(
        type,
        new ValueSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializationContext context) {
            generator.writeString(formatter.apply(value));
          }
        });
    module.addDeserializer(
        type,
        new ValueDeserializer<T>() {
          @Override
          public T deserialize(JsonParser input, DeserializationContext context) {
            return parser.apply(input.getString());
          }
        });
  }
}
