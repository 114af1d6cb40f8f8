package dev.piton.api;

import dev.piton.model.Codec;
import java.time.Duration;

/** How a host without a node directory joins a region cache, and stays in its list. */
public final class HostService {
  /** A region cache lists a host for this long after its last report. */
  public static final Duration REPORT_LIFETIME = Duration.ofSeconds(6);

  /** {@code state} is in the words of {@code piton cluster status}, or {@link #LEFT}. */
  public record Report(String name, String state, long sequence, String release) {
    public static final String LEFT = "left";
  }

  /**
   * What a host needs to serve.
   *
   * @param tokenKeys the content of {@code token-keys.json}
   */
  public record Enrollment(String epoch, int region, String tokenKeys) {
    public static final Codec<Enrollment> CODEC =
        new Codec<>(
            (value, encoder) ->
                encoder
                    .writeString(value.epoch)
                    .writeVarint(value.region)
                    .writeString(value.tokenKeys),
            decoder ->
                new Enrollment(decoder.readString(), decoder.readInt(), decoder.readString()));
  }

  /** Needs a host token. A region cache answers it, and tells no other node. */
  public static final ServiceMethod<Report, Enrollment> REPORT =
      new ServiceMethod<>(
          "hosts.report",
          ServiceCall.Kind.LOOKUP,
          new Codec<>(
              (report, encoder) ->
                  encoder
                      .writeString(report.name())
                      .writeString(report.state())
                      .writeVarint(report.sequence())
                      .writeString(report.release()),
              decoder ->
                  new Report(
                      decoder.readString(),
                      decoder.readString(),
                      decoder.readVarint(),
                      decoder.readString())),
          Enrollment.CODEC);

  private HostService() {}
}
