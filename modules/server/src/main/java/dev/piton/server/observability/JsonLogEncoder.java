package dev.piton.server.observability;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.encoder.EncoderBase;
import dev.piton.client.protocol.Headers;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.slf4j.event.KeyValuePair;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;

/** Encodes an event as one line of ASCII JSON. It runs on the thread that logs. */
final class JsonLogEncoder extends EncoderBase<ILoggingEvent> {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  private final String nodeName;

  JsonLogEncoder(String nodeName) {
    this.nodeName = nodeName;
  }

  @Override
  public byte[] encode(ILoggingEvent event) {
    ByteArrayOutputStream line = new ByteArrayOutputStream(512);
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), line)) {
      json.writeStartObject()
          .writeStringProperty("time", event.getInstant().toString())
          .writeStringProperty("level", event.getLevel().toString().toLowerCase(Locale.ROOT))
          .writeStringProperty("node", nodeName)
          .writeStringProperty("logger", event.getLoggerName())
          .writeStringProperty("message", event.getFormattedMessage());
      if (Headers.CURRENT_REQUEST_ID.isBound()) {
        json.writeStringProperty("request_id", Headers.CURRENT_REQUEST_ID.get());
      }
      for (KeyValuePair pair :
          Objects.requireNonNullElse(event.getKeyValuePairs(), List.<KeyValuePair>of())) {
        if (pair.value instanceof Long || pair.value instanceof Integer) {
          json.writeNumberProperty(pair.key, ((Number) pair.value).longValue());
        } else if (pair.value != null) {
          json.writeStringProperty(pair.key, pair.value.toString());
        }
      }
      if (event.getThrowableProxy() != null) {
        json.writeStringProperty(
            "exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
      }
      json.writeEndObject();
    }
    line.write('\n');
    return line.toByteArray();
  }

  @Override
  public byte[] headerBytes() {
    return new byte[0];
  }

  @Override
  public byte[] footerBytes() {
    return new byte[0];
  }
}
