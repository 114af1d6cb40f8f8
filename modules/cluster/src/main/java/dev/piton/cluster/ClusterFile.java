package dev.piton.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.config.ConfigException;
import dev.piton.io.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** The content of {@code cluster.json}. It is replaced atomically, so reading needs no lock. */
record ClusterFile(String token, ClusterShape shape, List<LocalNode> nodes) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          // The default form of a path is a file: URI.
          .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
          .build();

  ClusterFile {
    nodes = List.copyOf(nodes);
  }

  static Path getPath(Path directory) {
    return directory.resolve("cluster.json");
  }

  static ClusterFile read(Path directory) {
    Path file = getPath(directory);
    try {
      return MAPPER.readValue(Files.readAllBytes(file), ClusterFile.class);
    } catch (IOException e) {
      throw new ConfigException(file, "cannot read the file: " + e, e);
    } catch (JacksonException e) {
      // The parser's message may quote the token.
      throw new ConfigException(file, "invalid JSON or missing fields");
    }
  }

  void write(Path directory) throws IOException {
    AtomicFiles.writeText(
        getPath(directory), MAPPER.writeValueAsString(this) + "\n", AtomicFiles.PRIVATE);
  }

  ClusterFile withNode(LocalNode updated) {
    return new ClusterFile(
        token,
        shape,
        nodes.stream().map(n -> n.name().equals(updated.name()) ? updated : n).toList());
  }

  @Override
  public String toString() {
    return "ClusterFile[nodes=" + nodes + "]";
  }
}
