package dev.piton.workspace.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Change;
import dev.piton.api.LandRequest;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.workspace.files.Directories;
import java.util.ArrayList;
import java.util.List;

/**
 * The runs of one commit command at the current base. A run that succeeds changes the generation,
 * which makes every record obsolete.
 *
 * @param key covers the command and its files, so the draft that it names always has those files
 * @param allKeys the distinct keys of all runs, oldest first
 */
public record CommitAttempts(String key, List<String> allKeys) {
  private static final String FILE_NAME = "commit-attempts";

  /** The file has a line with each key. */
  public static CommitAttempts recordAttempt(
      LockedWorkspace workspace, long generation, String command, Change change) {
    String generationPrefix = Long.toHexString(generation) + ":";
    String commandPrefix = generationPrefix + command + ":";
    Encoder encoder = new Encoder();
    new LandRecord(new LandRequest.OfChange(command, change), change.message()).writeTo(encoder);
    String attemptId = commandPrefix + Digest.compute(encoder.toByteArray());

    byte[] content = Directories.findContent(workspace.getMetadata(), FILE_NAME);
    List<String> ids = new ArrayList<>();
    if (content != null) {
      new String(content, UTF_8)
          .lines()
          .filter(id -> id.startsWith(generationPrefix))
          .forEach(ids::add);
    }

    if (!ids.contains(attemptId)) {
      ids.add(attemptId);
      Directories.replaceFile(
          workspace.getMetadata(), FILE_NAME, String.join("\n", ids).getBytes(UTF_8));
    }
    ids.removeIf(id -> !id.startsWith(commandPrefix));
    return new CommitAttempts(attemptId, ids);
  }
}
