package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ids of an annotated tag of a commit. */
public record GitTag(GitId id, GitId commit) {
  private static final Pattern HEADER = Pattern.compile("object ([0-9a-f]{40})\ntype commit\ntag ");

  /** Throws INVALID_REQUEST unless {@code content} is a tag object that names a commit directly. */
  public static GitTag parse(byte[] content) {
    Matcher header =
        HEADER.matcher(new String(content, 0, Math.min(content.length, 64), ISO_8859_1));
    if (!header.lookingAt()) {
      throw PitonException.invalidRequest(
          "an annotated tag must name a commit, not a tag, a tree or a blob");
    }
    return new GitTag(GitId.compute(GitType.TAG, content), GitId.parse(header.group(1)));
  }

  public void writeTo(Encoder encoder) {
    id.writeTo(encoder);
    commit.writeTo(encoder);
  }

  public static GitTag readFrom(Decoder decoder) {
    return new GitTag(GitId.readFrom(decoder), GitId.readFrom(decoder));
  }
}
