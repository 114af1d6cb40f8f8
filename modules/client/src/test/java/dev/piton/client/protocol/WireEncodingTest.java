package dev.piton.client.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins the fetch protocol of docs/formats.md. */
class WireEncodingTest {
  private static final String TREE_KEY = "02" + Tree.EMPTY_ID;
  private static final String TREE_FRAME = TREE_KEY + "00000007" + "00000003" + "010000";
  private static final Want TREE = new Want.Single(Tree.EMPTY_ID);

  @Test
  void encodesFetchRequest() {
    PathSelection paths =
        PathSelection.of(List.of(RepositoryPath.of("e-x"), RepositoryPath.of("e/c")));
    List<Want> wants = List.of(TREE, new Want.Walk(Tree.EMPTY_ID, paths, Want.Depth.CONTENT));

    assertThat(FetchProtocol.Request.CODEC.encode(new FetchProtocol.Request(wants, 5)))
        .asHexString()
        .isEqualToIgnoringCase(
            "0102" + TREE_KEY + "00" + TREE_KEY + "0402" + "03652f63" + "03652d78" + "05");
  }

  @Test
  void encodesFetchResponseAfterTheSkippedObjects() throws IOException {
    assertThat(serveFetch(List.of(TREE, TREE, TREE), 1))
        .asHexString()
        .isEqualToIgnoringCase(TREE_FRAME + TREE_FRAME + "00");
  }

  @Test
  void failureAfterTheFirstObjectIsAnErrorFrame() throws IOException {
    List<Want> wants = List.of(TREE, new Want.Single(BlobId.parse("0".repeat(64))));
    byte[] response = serveFetch(wants, 0);
    InputStream input = new ByteArrayInputStream(response);

    assertThat(HexFormat.of().formatHex(response)).startsWith(TREE_FRAME + "ff0000");
    assertThat(FetchProtocol.readObject(input)).isNotNull();
    assertThatThrownBy(() -> FetchProtocol.readObject(input))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
    assertThatThrownBy(() -> serveFetch(wants, 1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
  }

  @Test
  void limitsThePathsOfAllWantsTogether() {
    assertThat(FetchProtocol.Request.CODEC.decodeRequest(encodeWalks(250_000, 250_000)).wants())
        .hasSize(2);
    assertThatThrownBy(
            () -> FetchProtocol.Request.CODEC.decodeRequest(encodeWalks(250_000, 250_001)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE)
        .hasMessageContaining("fetch path count=500001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{}",
        "<html>",
        "{\"error\":{}}",
        "{\"error\":{\"conflicts\":[null]}}",
        "{\"error\":{\"last_known\":\"x\"}}"
      })
  void malformedErrorBodyIsNoRejection(String body) {
    assertThat(ErrorBody.parseRejection(body.getBytes(UTF_8))).isNull();
  }

  private static byte[] encodeWalks(Integer... pathCounts) {
    return new Encoder()
        .writeByte(1)
        .writeList(
            List.of(pathCounts),
            (pathCount, encoder) ->
                encoder
                    .writeObjectId(Tree.EMPTY_ID)
                    .writeByte(1)
                    .writeList(
                        Collections.nCopies(pathCount, "a"),
                        (path, output) -> output.writeString(path)))
        .writeVarint(0)
        .toByteArray();
  }

  private static byte[] serveFetch(List<Want> wants, long skipCount) throws IOException {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    FetchProtocol.serveRequest(
        new InMemoryRepository(), new FetchProtocol.Request(wants, skipCount), response);
    return response.toByteArray();
  }
}
