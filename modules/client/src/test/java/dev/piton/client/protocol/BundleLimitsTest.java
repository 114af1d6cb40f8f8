package dev.piton.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.MainRequest;
import dev.piton.model.Codec;
import dev.piton.model.RepositoryPath;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BundleLimitsTest {
  private static List<MainRequest.Read> decodeRequests(int requestCount, int pathCount) {
    List<RepositoryPath> paths = Collections.nCopies(pathCount, RepositoryPath.of("a"));
    Codec<Boolean> unchecked =
        new Codec<>(
            (_, encoder) ->
                encoder.writeList(
                    Collections.nCopies(requestCount, paths),
                    (list, output) ->
                        output
                            .writeOptional(null, (_, _) -> {})
                            .writeList(list, (path, pathOutput) -> pathOutput.writePath(path))),
            _ -> true);
    return Rpc.READ_MAIN_BUNDLE.requestCodec().decodeRequest(unchecked.encode(true)).reads();
  }

  @Test
  void rejectsCountsPastTheLimits() {
    assertThat(decodeRequests(16, 64)).hasSize(16);
    assertThatThrownBy(() -> decodeRequests(17, 1)).hasMessageContaining("bundle request count");
    assertThatThrownBy(() -> decodeRequests(1, 65)).hasMessageContaining("bundle path count");
  }
}
