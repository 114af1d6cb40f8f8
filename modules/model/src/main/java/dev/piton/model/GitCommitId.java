package dev.piton.model;

import java.util.HexFormat;

/** A Git commit id: 40 or 64 lowercase hex digits. */
public record GitCommitId(String hex) {
  public GitCommitId {
    if ((hex.length() != 40 && hex.length() != 64) || !Digest.isLowercaseHex(hex)) {
      throw PitonException.invalidRequest(
          "git_commit=" + PitonException.quoteValue(hex) + " is not 40 or 64 lowercase hex digits");
    }
  }

  public void writeTo(Encoder encoder) {
    encoder.writeBytes(HexFormat.of().parseHex(hex));
  }

  public static GitCommitId readFrom(Decoder decoder) {
    return new GitCommitId(HexFormat.of().formatHex(decoder.readBytes()));
  }

  @Override
  public String toString() {
    return hex;
  }
}
