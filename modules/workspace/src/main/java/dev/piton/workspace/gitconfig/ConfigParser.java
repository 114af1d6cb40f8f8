package dev.piton.workspace.gitconfig;

import dev.piton.model.PitonException;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Parses one file of git-config(1). Not thread-safe. */
final class ConfigParser {
  private final String fileName;
  private final String text;
  private int offset;

  ConfigParser(String fileName, String content) {
    this.fileName = fileName;
    this.text = content.replace("\r\n", "\n") + "\n";
    this.offset = text.startsWith("\ufeff") ? 1 : 0;
  }

  /**
   * Passes each variable in file order, because an include takes effect where it stands. A key is
   * in lower case except for its subsection. A variable without "=" has a null value.
   */
  void visitVariables(BiConsumer<String, @Nullable String> visitor) {
    String section = "";
    while (offset < text.length()) {
      char next = text.charAt(offset);
      if (Character.isWhitespace(next)) {
        offset++;
      } else if (next == '#' || next == ';') {
        offset = text.indexOf('\n', offset);
      } else if (next == '[') {
        offset++;
        section = parseSection();
      } else {
        String name = parseName();
        skipBlanks();
        char separator = readCharacter();
        checkSyntax(!name.isEmpty() && (separator == '=' || separator == '\n'));
        visitor.accept(section + "." + name, separator == '=' ? parseValue() : null);
      }
    }
  }

  private String parseSection() {
    StringBuilder section = new StringBuilder(parseName());
    skipBlanks();
    char next = readCharacter();
    if (next == '"') {
      section.append('.');
      while ((next = readCharacter()) != '"') {
        checkSyntax(next != '\n');
        section.append(next == '\\' ? readCharacter() : next);
      }
      next = readCharacter();
    }
    checkSyntax(next == ']');
    return section.toString();
  }

  private String parseName() {
    int start = offset;
    while (Character.isLetterOrDigit(text.charAt(offset))
        || "-.".indexOf(text.charAt(offset)) >= 0) {
      offset++;
    }
    return text.substring(start, offset).toLowerCase(Locale.ROOT);
  }

  private String parseValue() {
    StringBuilder value = new StringBuilder();
    int keptLength = 0;
    boolean isQuoted = false;
    for (char next; offset < text.length() && (next = readCharacter()) != '\n'; ) {
      if (!isQuoted && (next == '#' || next == ';')) {
        offset = text.indexOf('\n', offset);
      } else if (!isQuoted && Character.isWhitespace(next)) {
        value.append(value.isEmpty() ? "" : next);
      } else {
        if (next == '"') {
          isQuoted = !isQuoted;
        } else if (next != '\\') {
          value.append(next);
        } else if ((next = readCharacter()) != '\n') {
          int index = "ntb\\\"".indexOf(next);
          checkSyntax(index >= 0);
          value.append("\n\t\b\\\"".charAt(index));
        }
        keptLength = value.length();
      }
    }
    checkSyntax(!isQuoted);
    return value.substring(0, keptLength);
  }

  private void skipBlanks() {
    while (text.charAt(offset) == ' ' || text.charAt(offset) == '\t') {
      offset++;
    }
  }

  private char readCharacter() {
    checkSyntax(offset < text.length());
    return text.charAt(offset++);
  }

  private void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw PitonException.invalidRequest(
          "the Git configuration file=%s is malformed at line=%d, so its ignore rules are unknown"
              .formatted(fileName, Math.max(1, text.substring(0, offset).lines().count())));
    }
  }
}
