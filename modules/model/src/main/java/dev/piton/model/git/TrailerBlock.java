package dev.piton.model.git;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The trailer block of a commit message, as {@code git log --format=%(trailers)} finds it with the
 * default configuration. Commit ids depend on these rules, so they never change.
 *
 * @param trailers each with its continuation lines, without a final newline
 * @param endsMessage whether there is a block, and no line follows it
 */
public record TrailerBlock(List<String> trailers, boolean endsMessage) {
  /** Git ignores a message from this line on. */
  public static final String SCISSORS = "# ------------------------ >8 ------------------------";

  private static final TrailerBlock NONE = new TrailerBlock(List.of(), false);
  private static final Pattern KEY = Pattern.compile("[A-Za-z0-9-]++[ \t]*+:");

  public static TrailerBlock find(String message) {
    List<String> lines = List.of(message.split("\n", -1));
    int titleStart = 0;
    while (titleStart < lines.size() && isBlank(lines.get(titleStart))) {
      titleStart++;
    }
    int end = findEnd(lines, titleStart);
    while (end > titleStart && (isBlank(lines.get(end - 1)) || isComment(lines.get(end - 1)))) {
      end--;
    }
    int start = end;
    while (start > titleStart && !isBlank(lines.get(start - 1))) {
      start--;
    }
    List<String> paragraph = lines.subList(start, end);
    return start == titleStart || !isTrailerBlock(paragraph)
        ? NONE
        : new TrailerBlock(listTrailers(paragraph), end == lines.size());
  }

  /** Returns the index of the final comments, empty lines and list of conflicts. */
  private static int findEnd(List<String> lines, int titleStart) {
    int end = titleStart;
    boolean isInConflicts = false;
    for (int index = titleStart; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.equals(SCISSORS)) {
        break;
      }
      if (line.equals("Conflicts:")) {
        isInConflicts = true;
      } else if (!line.isEmpty() && !isComment(line) && !(isInConflicts && line.startsWith("\t"))) {
        isInConflicts = false;
        end = index + 1;
      }
    }
    return end;
  }

  /** All lines are trailers; or a quarter of them, with one that Git generates. */
  private static boolean isTrailerBlock(List<String> paragraph) {
    int trailerCount = 0;
    int otherCount = 0;
    boolean hasGeneratedLine = false;
    boolean followsTrailer = false;
    for (String line : paragraph) {
      boolean isGenerated =
          line.startsWith("Signed-off-by: ") || line.startsWith("(cherry picked from commit ");
      hasGeneratedLine |= isGenerated;
      if (isGenerated || KEY.matcher(line).lookingAt()) {
        trailerCount++;
        followsTrailer = true;
      } else if (!(followsTrailer && isSpace(line.charAt(0)))) {
        otherCount += isComment(line) ? 0 : 1;
        followsTrailer = false;
      }
    }
    return trailerCount > 0 && otherCount <= (hasGeneratedLine ? 3 * trailerCount : 0);
  }

  private static List<String> listTrailers(List<String> paragraph) {
    List<String> trailers = new ArrayList<>();
    for (int start = 0; start < paragraph.size(); start++) {
      if (KEY.matcher(paragraph.get(start)).lookingAt()) {
        int end = start + 1;
        while (end < paragraph.size() && isSpace(paragraph.get(end).charAt(0))) {
          end++;
        }
        trailers.add(String.join("\n", paragraph.subList(start, end)));
      }
    }
    return trailers;
  }

  private static boolean isComment(String line) {
    return line.startsWith("#");
  }

  private static boolean isBlank(String line) {
    return line.chars().allMatch(TrailerBlock::isSpace);
  }

  private static boolean isSpace(int character) {
    return character == ' ' || character == '\t' || character == '\r';
  }
}
