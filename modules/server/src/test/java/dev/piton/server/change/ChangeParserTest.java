package dev.piton.server.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blobs;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.client.protocol.Json;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeParserTest {
  private static final String HEAD =
      "{\"base\":\""
          + Changeset.GENESIS_ID
          + "\",\"idempotency_key\":\"k\",\"author\":\"a\",\"message\":\"m\",";
  private static final String VALID =
      HEAD
          + """
          "files":[{"path":"a/text","content":"é\\n\\ud83d\\ude00"},{"path":"a/tool","content_base64":"AAE=","mode":"executable"},
          {"path":"b/new","blob":"%s","copy_from":"b/old"},{"path":"b/old","delete":true,"mode":null}],"require_unchanged":["libs/api/"]}\
          """
              .formatted("f".repeat(64));
  private static final List<String> FRAGMENTS =
      List.of(
          "null",
          "{",
          "}",
          "[",
          "]",
          "\"",
          "\\",
          "\\ud800",
          "\\u0000",
          ",",
          ":",
          "1e999",
          "true",
          "\"draft\":",
          "\"delete\":true,",
          "/",
          "..",
          "=");

  private final InMemoryRepository repository = new InMemoryRepository();

  @Test
  void parsesEveryKindOfEdit() throws IOException {
    Change change = parseChange(("\uFEFF" + VALID + "\r\n").getBytes(UTF_8));
    assertThat(readContent(change.files().get(0))).asString(UTF_8).isEqualTo("é\n😀");
    assertThat(readContent(change.files().get(1))).containsExactly(0, 1);
    assertThat(((FileEdit.Write) change.files().get(1)).mode()).isEqualTo(FileMode.EXECUTABLE);
    assertThat(change.files().subList(2, 4))
        .containsExactly(
            new FileEdit.Write(
                RepositoryPath.of("b/new"),
                new FileEdit.Uploaded(BlobId.parse("f".repeat(64))),
                null,
                RepositoryPath.of("b/old")),
            FileEdit.deleteFile("b/old"));
    assertThat(change.requireUnchanged()).containsExactly(RepositoryPath.of("libs/api"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"author", "message"})
  void rejectsADescriptionBesideADraft(String field) {
    String body =
        "{\"idempotency_key\":\"k\",\"draft\":\"%s\",\"%s\":\"a\"}"
            .formatted(Changeset.GENESIS_ID, field);

    assertThatThrownBy(() ->
            ChangeParser.parseLand(
                new ByteArrayInputStream(body.getBytes(UTF_8)),
                repository,
                InMemoryRepository.ADMIN))
        .hasMessageContaining(field);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "{\"path\":\"a\"}; exactly one",
        "{\"path\":\"a\",\"content\":\"\",\"delete\":true}; exactly one",
        "{\"content\":\"\"}; path",
        "{\"path\":\"a\",\"content\":7}; content is \"7\"",
        "{\"path\":\"a\",\"content\":\"\\ud800\"}; surrogate",
        "{\"path\":\"a\",\"content\":\"\\udc00x\"}; surrogate",
        "{\"path\":\"a\",\"content_base64\":\"!!!!\"}; content_base64",
        "{\"path\":\"a\",\"content_base64\":\"AAE\"}; content_base64",
        "{\"path\":\"a\",\"path\":\"b\",\"content\":\"\"}; Duplicate",
        "{\"path\":\"a\",\"contents\":\"\"}; contents",
        "{\"path\":\"a\",\"blob\":\"xyz\"}; blob: id=\"xyz\"",
        "{\"path\":\"a\",\"content\":\"\",\"mode\":\"directory\"}; mode=directory",
        "null; expected an object"
      })
  void namesTheCauseOfInvalidFile(String file, String expected) {
    assertThatThrownBy(() -> parseChange((HEAD + "\"files\":[" + file + "]}").getBytes(UTF_8)))
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST))
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @CsvSource({"ff", "c0af", "eda080", "f4908080", "e080af", "f08080af", "c3"})
  void rejectsMalformedUtf8InContent(String hex) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.write((HEAD + "\"files\":[{\"path\":\"a\",\"content\":\"").getBytes(UTF_8));
    body.write(HexFormat.of().parseHex(hex));
    body.write("\"}]}".getBytes(UTF_8));
    assertThatThrownBy(() -> parseChange(body.toByteArray())).isInstanceOf(PitonException.class);
  }

  /** Jackson delivers a long string in parts, and uploads begin past the inline limit. */
  @Property(seed = "1", tries = 12)
  void preservesContentOfAnySize(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int[] alphabet = "a\n\"\\é€😀\0".codePoints().toArray();
    List<Map<String, String>> files = new ArrayList<>();
    List<byte[]> expected = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      int[] codePoints =
          random
              .ints(random.nextInt(1 << random.nextInt(15, 21)), 0, alphabet.length)
              .map(each -> alphabet[each])
              .toArray();
      String text = new String(codePoints, 0, codePoints.length);
      expected.add(text.getBytes(UTF_8));
      files.add(
          random.nextBoolean()
              ? Map.of("path", "f" + index, "content", text)
              : Map.of(
                  "path",
                  "f" + index,
                  "content_base64",
                  Base64.getEncoder().encodeToString(expected.getLast())));
    }
    Change change =
        parseChange(
            (HEAD + "\"files\":" + Json.MAPPER.writeValueAsString(files) + "}").getBytes(UTF_8));
    for (int index = 0; index < expected.size(); index++) {
      assertThat(Arrays.equals(readContent(change.files().get(index)), expected.get(index)))
          .isTrue();
    }
  }

  @Property(seed = "2", tries = 20_000)
  void mutatedRequestIsParsedOrRejected(@ForAll("seeds") long seed) throws IOException {
    Random random = new Random(seed);
    byte[] body = VALID.getBytes(UTF_8);
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      int start = random.nextInt(body.length + 1);
      int end =
          random.nextInt(20) == 0 ? body.length : Math.min(body.length, start + random.nextInt(6));
      byte[] inserted =
          random.nextBoolean()
              ? new byte[] {(byte) random.nextInt()}
              : FRAGMENTS.get(random.nextInt(FRAGMENTS.size())).getBytes(UTF_8);
      body =
          ByteBuffer.allocate(start + inserted.length + body.length - end)
              .put(body, 0, start)
              .put(inserted)
              .put(body, end, body.length - end)
              .array();
    }
    try {
      Change change = parseChange(body);
      assertThat(change.files()).hasSameSizeAs(Json.MAPPER.readTree(body).get("files"));
    } catch (PitonException e) {
      assertThat(e.getCode()).isIn(ErrorCode.INVALID_REQUEST, ErrorCode.TOO_LARGE);
    }
  }

  @Provide
  Arbitrary<Long> seeds() {
    return Arbitraries.randomValue(Random::nextLong);
  }

  private Change parseChange(byte[] body) throws IOException {
    return ((LandRequest.OfChange)
            ChangeParser.parseLand(
                new ByteArrayInputStream(body), repository, InMemoryRepository.ADMIN))
        .change();
  }

  private byte[] readContent(FileEdit edit) {
    return switch (((FileEdit.Write) edit).content()) {
      case FileEdit.Inline inline -> inline.bytes();
      case FileEdit.Uploaded uploaded ->
          Blobs.readBytes(repository, repository.findBlob(uploaded.id()));
      case FileEdit.Submodule submodule -> throw new AssertionError(submodule);
    };
  }
}
