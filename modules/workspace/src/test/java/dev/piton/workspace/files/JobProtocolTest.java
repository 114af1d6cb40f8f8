package dev.piton.workspace.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobProtocolTest {
  @Test
  void operationsHaveTheOrderOfTheLaunchersHeader() throws IOException {
    String header = Files.readString(Path.of("../../launcher/protocol.h"));
    String body = header.replaceAll("(?s).*enum operation_code \\{(.*?)}.*", "$1");
    assertThat(Pattern.compile("([A-Z_]+),").matcher(body).results().map(match -> match.group(1)))
        .containsExactlyElementsOf(Stream.of(JobOperation.values()).map(Enum::name).toList());
  }
}
