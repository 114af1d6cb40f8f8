package dev.piton.cli.read;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the operators of Git's pattern syntaxes that RE2 reads as literals. */
public final class BasicSyntax {
  private static final Pattern OPERATOR = Pattern.compile("(?<!\\\\)(?:\\\\\\\\)*+(\\\\[|<>])");

  /** These are also the usual way to write a literal in RE2, so they are no error. */
  private static final Pattern AMBIGUOUS_OPERATOR =
      Pattern.compile("(?<!\\\\)(?:\\\\\\\\)*+(\\\\(?:[?+]|\\{(?=[0-9,])|\\((?=.+\\\\\\))))");

  /** Consumes quotations, bracket expressions and escapes, so that group 1 is outside them. */
  private static final Pattern GNU_OPERATOR =
      Pattern.compile(
          "(\\\\[<>`']|\\{,[0-9]*\\})|\\\\Q.*?(?:\\\\E|$)"
              + "|\\[\\^?\\]?(?:\\[:\\^?[a-z]+:\\]|\\\\.|[^\\]])*+\\]|\\\\.",
          Pattern.DOTALL);

  private BasicSyntax() {}

  /** Rejects what is an operator with Git's -E, and a literal in RE2. */
  public static void rejectExtendedOperators(String pattern) {
    for (Matcher token = GNU_OPERATOR.matcher(pattern); token.find(); ) {
      String operator = token.group(1);
      if (operator != null) {
        throw new CommandException(
            ExitCode.USAGE,
            "%s is not supported in RE2 syntax; write %s for Git's operator, or %s for the literal"
                .formatted(
                    operator,
                    switch (operator) {
                      case "\\<", "\\>" -> "\\b";
                      case "\\`" -> "^";
                      case "\\'" -> "$";
                      default -> "{0" + operator.substring(1);
                    },
                    operator.startsWith("{") ? "\\" + operator : operator.substring(1)));
      }
    }
  }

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
          "%s is a literal in RE2 syntax; write a|b for alternatives and \\b for a word's edge, or [%s] for the literal"
              .formatted(operator.group(1), operator.group(1).substring(1)));
    }
  }
}
