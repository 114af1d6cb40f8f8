package dev.piton.cli.framework;

import dev.piton.model.GitCommitId;
import java.nio.file.Path;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** The JSON of the HTTP API, extended for what only commands print. */
public final class CommandJson {
  public static final JsonMapper MAPPER =
      dev.piton.client.protocol.Json.MAPPER
          .rebuild()
          .addModule(
              new SimpleModule("commands")
                  .addSerializer(GitCommitId.class, ToStringSerializer.instance)
                  .addSerializer(Path.class, ToStringSerializer.instance))
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
          .build();

  private CommandJson() {}

  /** Returns one line. Record components get snake_case names. */
  public static String formatValue(Object value) {
    return MAPPER.writeValueAsString(value);
  }
}
