package dev.piton.cli.hosted;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.workspace.files.JobChannel;
import dev.piton.workspace.files.MemoryCharge;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A job's first message, as {@code launcher/host.c} sends it. The paths are the job's, and mean
 * nothing on the host.
 *
 * @param targetArgument the argument that the job took for a checkout's directory, or empty
 * @param targetPath that directory's absolute path, which is the real one if it exists
 */
record JobRequest(
    int flags,
    int effectiveUserId,
    String bootId,
    List<ChangesetId> pinnedTips,
    String debugSetting,
    Path workingDirectory,
    String targetArgument,
    String targetPath,
    List<String> arguments) {
  private static final int FIELD_COUNT = 7;

  /** An argument becomes a string, a path and the parser's records of it. */
  private static final int ARGUMENT_OVERHEAD_BYTES = 400;

  static JobRequest decode(JobChannel.Reply message) {
    byte[] bytes = message.bytes();
    MemoryCharge.addParsedBytes(bytes.length);
    List<String> strings = new ArrayList<>();
    for (int start = 0, end = 0; end < bytes.length; end++) {
      if (bytes[end] == 0) {
        MemoryCharge.addBytes(ARGUMENT_OVERHEAD_BYTES);
        strings.add(new String(bytes, start, end - start, UTF_8));
        start = end + 1;
      }
    }
    if (strings.size() <= FIELD_COUNT) {
      throw PitonException.invalidRequest("a job's request has field_count=" + strings.size());
    }
    try {
      return new JobRequest(
          message.result(),
          Integer.parseUnsignedInt(strings.get(0)),
          strings.get(1).strip(),
          parseTips(strings.get(2)),
          strings.get(3),
          Path.of(strings.get(4)),
          strings.get(5),
          strings.get(6),
          strings.subList(FIELD_COUNT, strings.size()));
    } catch (IllegalArgumentException e) {
      throw PitonException.invalidRequest(
          "a job's request is malformed: "
              + PitonException.quoteValue(String.valueOf(e.getMessage())));
    }
  }

  /** Several ids start with a separator, so that a text which was cut to one id is malformed. */
  static String formatTips(List<ChangesetId> tips) {
    return tips.stream()
        .map(ChangesetId::toString)
        .collect(Collectors.joining(",", tips.size() > 1 ? "," : "", ""));
  }

  private static List<ChangesetId> parseTips(String text) {
    return Stream.of(text.split(",", -1))
        .filter(id -> !id.isEmpty())
        .map(ChangesetId::parse)
        .toList();
  }

  boolean isStdoutTerminal() {
    return (flags & 1) != 0;
  }

  boolean isStderrTerminal() {
    return (flags & 2) != 0;
  }

  boolean hasTargetParent() {
    return (flags & 4) != 0;
  }

  boolean isTargetAbsent() {
    return (flags & 8) != 0;
  }

  boolean canListMountPoints() {
    return (flags & 64) != 0;
  }

  boolean canCompare() {
    return (flags & 32) != 0;
  }
}
