package dev.piton.workspace.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses {@code /proc/self/mountinfo}. {@code launcher/mount.c} does the same for a job. */
final class MountTable {
  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  private MountTable() {}

  /**
   * Returns the mount points of {@code table} below the absolute {@code directory}, relative to it.
   */
  static List<String> listMountPoints(byte[] table, byte[] directory) {
    String prefix = new String(directory, ISO_8859_1) + "/";
    // A path may hold a carriage return.
    return Pattern.compile("\n")
        .splitAsStream(new String(table, ISO_8859_1))
        .map(line -> line.split(" ", -1))
        .filter(fields -> fields.length > MOUNT_POINT_FIELD)
        .map(fields -> decodeEscapes(fields[MOUNT_POINT_FIELD]))
        .filter(path -> path.startsWith(prefix))
        .map(path -> path.substring(prefix.length()).getBytes(ISO_8859_1))
        .map(bytes -> FileNames.decodeName(bytes, 0, bytes.length))
        .toList();
  }

  private static String decodeEscapes(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(match ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 8))));
  }
}
