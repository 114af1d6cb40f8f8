package dev.piton.cli.read;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the operators of Git's default pattern syntax that RE2 reads as literals. */
public final class BasicSyntax {
  private static final Pattern OPERATOR = Pattern.compile("(?<!\\\\)(?:\\\\\\\\)*+(\\\\[|<>])");

  /** These are also the usual way to write a literal in RE2, so they are no error. */
  private static final Pattern AMBIGUOUS_OPERATOR =
      Pattern.compile("(?<!\\\\)(?:\\\\\\\\)*+(\\\\(?:[?+]|\\{(?=[0-9,])|\\((?=.+\\\\\\))))");

  private BasicSyntax() {}

  public static void warnOfOperators(Invocation invocation, String pattern) {
    Matcher operator = AMBIGUOUS_OPERATOR.matcher(pattern);
    if (operator.find()) {
      invocation.printWarning(
          operator.group(1)
              + " is a literal in RE2 syntax; omit the backslash for Git's operator, or pass -E to keep it");
    }
  }

  public static void rejectOperators(String pattern) {
    Matcher operator = OPERATOR.matcher(pattern);
    if (operator.find()) {
      throw new CommandException(
          ExitCode.USAGE,
          "%s is a literal in RE2 syntax; write a|b for alternatives and \\b for a word's edge, or pass -E to keep it"
              .formatted(operator.group(1)));
    }
  }
}
