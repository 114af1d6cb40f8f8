package dev.piton.server.http;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The encodings of a response, in the order of preference. Both compressors use their fastest
 * level.
 */
enum ContentCoding {
  ZSTD(1536 << 10),
  GZIP(320 << 10),
  IDENTITY(0);

  private static final Pattern ELEMENT =
      Pattern.compile("([^\\s;]+)(?:\\s*;\\s*q=(0(?:\\.[0-9]{0,3})?|1(?:\\.0{0,3})?))?");

  /** Below every stated weight but 0. */
  private static final double IMPLICIT_IDENTITY_WEIGHT = 0.0001;

  private static final int GZIP_BUFFER_BYTES = 16 << 10;

  private final long memoryBytes;

  ContentCoding(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  /**
   * Returns the coding with the greatest weight in {@code acceptEncoding} (RFC 9110, 12.5.3), or
   * null if it excludes all of them. Malformed elements are ignored.
   */
  static @Nullable ContentCoding chooseCoding(String acceptEncoding) {
    Map<String, Double> weights = new HashMap<>();
    for (String text : acceptEncoding.toLowerCase(Locale.ROOT).split(",", -1)) {
      Matcher element = ELEMENT.matcher(text.strip());
      if (element.matches()) {
        weights.put(
            element.group(1).equals("x-gzip") ? "gzip" : element.group(1),
            element.group(2) == null ? 1 : Double.parseDouble(element.group(2)));
      }
    }
    ContentCoding chosen = null;
    double chosenWeight = 0;
    for (ContentCoding coding : values()) {
      double otherWeight =
          weights.getOrDefault("*", coding == IDENTITY ? IMPLICIT_IDENTITY_WEIGHT : 0);
      double weight = weights.getOrDefault(coding.getWireName(), otherWeight);
      if (weight > chosenWeight) {
        chosen = coding;
        chosenWeight = weight;
      }
    }
    return chosen;
  }

  String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns what one compressor holds, most of it outside the heap. */
  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Closing the result writes its trailer and frees its memory. */
  OutputStream openCompressor(OutputStream output) throws IOException {
    return switch (this) {
      case ZSTD -> new ZstdOutputStreamNoFinalizer(output, 1).setChecksum(true);
      case GZIP ->
          new GZIPOutputStream(output, GZIP_BUFFER_BYTES, /* syncFlush= */ true) {
            {
              def.setLevel(Deflater.BEST_SPEED);
            }
          };
      case IDENTITY -> output;
    };
  }
}
