package dev.piton.cli.dispatch;

import java.util.List;
import java.util.Optional;

/** What to use instead of the options of Git that the commands of the same name lack. */
final class GitAlternatives {
  /** {@code commands} and {@code options} are regular expressions. */
  private record Alternative(String commands, String options, String advice) {}

  private static final List<Alternative> ALTERNATIVES =
      List.of(
          new Alternative("grep", "-v|--invert-match", "Pipe piton cat PATH to grep -v."),
          new Alternative(
              "grep", "-L|--files-without-match", "Compare piton ls -r with piton grep -l."),
          new Alternative("grep", "-o|--only-matching", "Pipe the output to grep -o."),
          new Alternative(
              "grep",
              "-G|--basic-regexp",
              "Patterns have RE2 syntax, which is close to -E; -F searches for a literal."),
          new Alternative("grep", "--include|-g|-t|--type", "Use --glob '**/*.EXTENSION'."),
          new Alternative("grep", "-m.*|--max-count", "Use -l, or pipe the output to head."),
          new Alternative("grep", "-W|-p|--function-context|--show-function", "Use -C N."),
          new Alternative(
              "grep",
              "--and|--not|--all-match",
              "Pipe the output to grep; several -e are alternatives."),
          new Alternative(
              "grep",
              "--cached|--untracked|--no-index",
              "In a workspace, grep sees new and edited files; --rev HEAD omits the edits."),
          new Alternative(
              "diff",
              "--cached|--staged",
              "There is no staging step: piton diff shows all that piton commit takes."),
          new Alternative(
              "diff|show|log",
              "-w|-b|--ignore-.*|--word-diff|--color-words|--check",
              "Run git diff in a clone of the Git remote."),
          new Alternative(
              "diff|show|log",
              "--shortstat|--summary|--raw|--diff-filter",
              "Use --stat, --numstat or --name-status."),
          new Alternative(
              "log|show",
              "--format|--pretty|--date|--abbrev-commit|--decorate",
              "Use --oneline in log, or --json and jq."),
          new Alternative(
              "log",
              "--all|--branches|--tags|--graph|--merges",
              "History is linear; piton refs lists tags and branches, and piton drafts lists drafts."),
          new Alternative("log", "--reverse", "Pipe piton log --oneline to tac."),
          new Alternative("log", "-L.*", "Use piton blame -L, or piton log -G PATTERN PATH."),
          new Alternative("log", "--committer", "Use --author; --json has the proposer."),
          new Alternative(
              "blame", "-w|-M.*|-C.*|--ignore-rev.*", "To look past a changeset, use --rev ID~1."),
          new Alternative("blame|cat|ls", "[^-].*", "Pass one PATH, and a revision as --rev REV."),
          new Alternative(
              "commit", "-p|--patch|-i|--interactive", "Name the files to commit as PATHs."),
          new Alternative("commit", "-s|--signoff|--trailer", "Write the trailer in the message."),
          new Alternative(
              "status",
              "-b|--branch|-u.*|--untracked-files",
              "Without -s, status also prints the base; it always lists new files."),
          new Alternative(
              "grep|ls|diff|log|status|blame",
              "-z|--null|--porcelain|--line-porcelain|-p",
              "Use --json."));

  private GitAlternatives() {}

  static Optional<String> findAlternative(String command, String option) {
    return ALTERNATIVES.stream()
        .filter(each -> command.matches(each.commands) && option.matches(each.options))
        .map(Alternative::advice)
        .findFirst();
  }
}
