package dev.piton.remote.wire;

import dev.piton.api.RequestContext;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The commands that precede a pushed pack. Their old ids are ignored, since no ref is advertised.
 *
 * @param updates the new id of each ref, in the request's order; zero for a deletion
 * @param shallowCommits those whose parents the client lacks
 */
public record PushRequest(
    Map<String, GitId> updates, List<String> capabilities, List<GitId> shallowCommits) {
  private static final int MAX_REF_COUNT = 1000;
  private static final int MAX_REF_LENGTH = 1024;
  private static final int MAX_LINE_COUNT = 100_000;

  /** Reads no byte past the commands' flush packet. */
  public static PushRequest parse(PacketReader reader) throws IOException {
    Map<String, GitId> updates = new LinkedHashMap<>();
    List<String> capabilities = List.of();
    List<GitId> shallowCommits = new ArrayList<>();
    int lineCount = 0;
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      Limits.checkLimit("push line count", ++lineCount, MAX_LINE_COUNT);
      if (line.startsWith("shallow ")) {
        RequestContext.getCurrent().addParsedBytes(2L * line.length());
        shallowCommits.add(GitId.parse(line.substring("shallow ".length()).strip()));
        continue;
      }
      String[] parts = line.split("\0", 2);
      String[] words = parts[0].split(" ", 4);
      if (words.length != 3 || words[2].length() > MAX_REF_LENGTH) {
        throw PitonException.invalidRequest(
            "line=" + PitonException.quoteValue(parts[0]) + " is not a push command");
      }
      RequestContext.getCurrent().addParsedBytes(2L * line.length());
      if (parts.length == 2) {
        capabilities = List.of(parts[1].strip().split(" ", 64));
      }
      GitId.parse(words[0]);
      if (updates.put(words[2], GitId.parse(words[1])) != null) {
        throw PitonException.invalidRequest(
            "ref=" + PitonException.quoteValue(words[2]) + " is pushed twice");
      }
      Limits.checkLimit("pushed ref count", updates.size(), MAX_REF_COUNT);
    }
    reader.checkFlushed();
    return new PushRequest(updates, capabilities, shallowCommits);
  }
}
