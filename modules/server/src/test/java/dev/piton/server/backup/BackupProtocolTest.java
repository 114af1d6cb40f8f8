package dev.piton.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class BackupProtocolTest {
  @Test
  void failedResponseIsUnavailable() throws IOException {
    InputStream response = InputStream.nullInputStream();
    response.close();
    var input = new DataInputStream(BackupProtocol.classifyFailures(response));

    assertThatThrownBy(() -> BackupProtocol.readHeader(input))
        .isInstanceOfSatisfying(
            PitonException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }
}
