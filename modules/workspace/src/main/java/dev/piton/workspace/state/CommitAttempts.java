package dev.piton.workspace.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Change;
import dev.piton.api.LandRequest;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.workspace.files.Directories;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The runs of one commit command since it last succeeded. Each method stores what it records before
 * it returns, so that it precedes the request. Not thread-safe.
 */
public final class CommitAttempts {
  private static final String FILE_NAME = "commit-attempts";
  private static final String REPLACEMENT_TAG = "replaces:";

  private final LockedWorkspace workspace;
  private final String commandPrefix;

  /** The file's lines: each key, and each draft for which a run has sent a replacement. */
  private final List<String> lines;

  private CommitAttempts(LockedWorkspace workspace, String command) {
    this.workspace = workspace;
    commandPrefix = command + ":";
    lines = readKeys(workspace);
  }

  /** The key of a run covers the command and its files, so copies of a workspace share it. */
  public static CommitAttempts recordAttempt(
      LockedWorkspace workspace, long generation, String command, Change change) {
    Encoder encoder = new Encoder();
    new LandRecord(new LandRequest.OfChange(command, change), change.message()).writeTo(encoder);
    CommitAttempts attempts = new CommitAttempts(workspace, command);
    attempts.addLine(Long.toHexString(generation) + ":" + Digest.compute(encoder.toByteArray()));
    return attempts;
  }

  public static CommitAttempts readAttempts(LockedWorkspace workspace, String command) {
    return new CommitAttempts(workspace, command);
  }

  /** Returns the distinct keys of all runs, oldest first. */
  public List<String> listKeys() {
    return lines.stream()
        .filter(line ->
            line.startsWith(commandPrefix) && !line.startsWith(commandPrefix + REPLACEMENT_TAG))
        .toList();
  }

  /** Returns the key at {@code index} of {@link #listKeys}, or adds one if that is their count. */
  public String getOrAddKey(int index) {
    if (index == listKeys().size()) {
      addLine(UUID.randomUUID().toString());
    }
    return listKeys().get(index);
  }

  public void recordReplacement(ChangesetId openDraft) {
    addLine(REPLACEMENT_TAG + openDraft);
  }

  /** Returns whether a request that supersedes {@code openDraft} may be in flight. */
  public boolean hasReplacement(ChangesetId openDraft) {
    return lines.contains(commandPrefix + REPLACEMENT_TAG + openDraft);
  }

  private void addLine(String suffix) {
    if (!lines.contains(commandPrefix + suffix)) {
      lines.add(commandPrefix + suffix);
      writeKeys(workspace, lines);
    }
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
