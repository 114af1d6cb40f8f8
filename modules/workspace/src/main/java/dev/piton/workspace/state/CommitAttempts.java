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
 * The runs of one commit command since it last succeeded.
 *
 * @param key covers the command and its files, so the draft that it names always has those files
 * @param allKeys the distinct keys of all runs, oldest first
 */
public record CommitAttempts(String key, List<String> allKeys) {
  private static final String FILE_NAME = "commit-attempts";

  /** The file has a line with each key. */
  public static CommitAttempts recordAttempt(
      LockedWorkspace workspace, long generation, String command, Change change) {
    String commandPrefix = command + ":";
    Encoder encoder = new Encoder();
    new LandRecord(new LandRequest.OfChange(command, change), change.message()).writeTo(encoder);
    String attemptId =
        commandPrefix + Long.toHexString(generation) + ":" + Digest.compute(encoder.toByteArray());

    List<String> ids = readKeys(workspace);

    if (!ids.contains(attemptId)) {
      ids.add(attemptId);
      writeKeys(workspace, ids);
    }
    ids.removeIf(id -> !id.startsWith(commandPrefix));
    return new CommitAttempts(attemptId, ids);
  }

  public static void deleteAttempts(LockedWorkspace workspace, String command) {
    List<String> keys = readKeys(workspace);
    keys.removeIf(key -> key.startsWith(command + ":"));
    writeKeys(workspace, keys);
  }

  private static List<String> readKeys(LockedWorkspace workspace) {
    byte[] content = Directories.findContent(workspace.getMetadata(), FILE_NAME);
    return new ArrayList<>(
        content == null ? List.of() : new String(content, UTF_8).lines().toList());
  }

  private static void writeKeys(LockedWorkspace workspace, List<String> keys) {
    if (keys.isEmpty()) {
      workspace.getMetadata().removeFile(FILE_NAME);
    } else {
      Directories.replaceFile(
          workspace.getMetadata(), FILE_NAME, String.join("\n", keys).getBytes(UTF_8));
    }
  }
}
