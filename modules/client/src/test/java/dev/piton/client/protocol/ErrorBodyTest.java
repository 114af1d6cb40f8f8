package dev.piton.client.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import org.junit.jupiter.api.Test;

class ErrorBodyTest {
  @Test
  void carriesAReasonAndIgnoresAnUnknownOne() {
    var error = new PitonException(ErrorCode.UNAVAILABLE, ErrorReason.SHUTTING_DOWN, "text", null);
    byte[] body = ErrorBody.of(error, null).toBytes();
    byte[] laterBody = new String(body, UTF_8).replace("shutting_down", "later").getBytes(UTF_8);

    assertThat(ErrorBody.parseRejection(body).getReason()).isEqualTo(ErrorReason.SHUTTING_DOWN);
    assertThat(ErrorBody.parseRejection(laterBody).getReason()).isNull();
  }
}
