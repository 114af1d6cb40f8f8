package dev.piton.cli.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.FileContent;
import dev.piton.api.MainRequest;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.BlameResult;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.ChangesetId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "blame",
    description = "Show the changeset that last modified each line of a file.",
    footer =
        "%nEach line starts with the sequence number, the date, the proposer and the author. With --json only the ranges are printed.")
public final class BlameCommand extends FileCommand {
  private static final int MAX_AUTHOR_WIDTH = 24;

  private static final Pattern LINE_RANGE =
      Pattern.compile("([0-9]{0,9})(?:,([+-]?)([0-9]{0,9}))?");

  @Option(
      names = "-L",
      paramLabel = "START,END",
      description = "Only these lines, as in 10,20 or 10,+5.")
  @Nullable String lineRange;

  private record BlamedFile(BlameResult blame, byte[] content, Set<ChangesetId> branchChangesets) {}

  @Override
  public void run(Invocation invocation) {
    Revision pinned =
        invocation.pinRevision(
            revision.getRevision(),
            () -> Revision.main().resolveId(invocation.getRepository(), createMainRequest()));
    BlamedFile file =
        RequestContext.getCurrent().computeWithMemory(() -> readFile(invocation, pinned));
    if (json.isEnabled()) {
      invocation.getStdout().printJson(file.blame());
    } else {
      printLines(invocation.getStdout(), file);
    }
  }

  /** Reads the content only if it will be printed. */
  private BlamedFile readFile(Invocation invocation, Revision pinned) {
    BlameResult blame = selectLines(invocation.getQueries().blameFile(pinned, path));
    AtomicReference<ByteBuffer> content = new AtomicReference<>(ByteBuffer.allocate(0));
    if (!json.isEnabled() && !blame.ranges().isEmpty()) {
      FileContent.visitFile(
          invocation.getRepository(),
          blame.changeset(),
          path,
          file -> {
            // The content and its chunks; the server blames at most Limits.MAX_BLAME_BYTES.
            RequestContext.getCurrent()
                .holdMemory(2 * file.sizeBytes() + (long) Long.BYTES * blame.ranges().size());
            content.set(ByteBuffer.allocate(Math.toIntExact(file.sizeBytes())));
          },
          chunk -> requireNonNull(content.get()).put(chunk));
    }
    Set<ChangesetId> branchChangesets =
        blame.ranges().stream()
            .filter(range -> !json.isEnabled() && range.sequence() == null)
            .map(BlameResult.Range::changeset)
            .distinct()
            .filter(id -> invocation.getRepository().readChangeset(id).isOnBranch())
            .collect(Collectors.toSet());
    return new BlamedFile(blame, requireNonNull(content.get()).array(), branchChangesets);
  }

  private BlameResult selectLines(BlameResult blame) {
    if (lineRange == null) {
      return blame;
    }
    Matcher range = LINE_RANGE.matcher(lineRange);
    if (!range.matches()
        || range.group(1).matches("0+")
        || requireNonNullElse(range.group(3), "").matches("0+")) {
      throw new CommandException(
          ExitCode.USAGE,
          "-L takes line numbers from 1, as in 10,20 or 10,+5; piton grep finds the number of a line");
    }
    int start = range.group(1).isEmpty() ? 1 : Integer.parseInt(range.group(1));
    if (start > blame.countLines()) {
      throw new CommandException(
          ExitCode.USAGE,
          "-L starts at line=%d, but the file has only %d lines"
              .formatted(start, blame.countLines()));
    }
    int end = blame.countLines();
    if (!requireNonNullElse(range.group(3), "").isEmpty()) {
      int number = Integer.parseInt(range.group(3));
      end =
          range.group(2).isEmpty()
              ? number
              : range.group(2).equals("+") ? start + number - 1 : start - number + 1;
    }
    return blame.selectLines(Math.min(start, end), Math.max(start, end));
  }

  /** The bundle brings the changeset and the content, so only the blame takes a further request. */
  private MainRequest createMainRequest() {
    return new MainRequest(
        List.of(
            new MainRequest.Read(MainRequest.Kind.BLAME, List.of(path), null),
            new MainRequest.Read(MainRequest.Kind.BUNDLE, List.of(path), null)));
  }

  private static void printLines(Output output, BlamedFile file) {
    List<BlameResult.Range> ranges = file.blame().ranges();
    byte[] content = file.content();
    Function<BlameResult.Range, String> sequenceFormatter =
        range ->
            ChangesetText.formatSequence(
                range.sequence(), file.branchChangesets().contains(range.changeset()));
    int sequenceWidth = measureColumn(ranges, sequenceFormatter);
    int authorWidth =
        Math.min(MAX_AUTHOR_WIDTH, measureColumn(ranges, BlameCommand::formatAuthorName));
    int numberWidth =
        measureColumn(ranges, range -> Integer.toString(range.startLine() + range.lineCount() - 1));
    int proposerWidth =
        Math.min(MAX_AUTHOR_WIDTH, measureColumn(ranges, BlameCommand::formatProposer));
    String originFormat =
        "%" + sequenceWidth + "s %s %-" + proposerWidth + "s %-" + authorWidth + "s ";
    int lineStart = 0;
    for (int number = 1; !ranges.isEmpty() && number < ranges.getFirst().startLine(); lineStart++) {
      number += content[lineStart] == '\n' ? 1 : 0;
    }
    for (BlameResult.Range range : ranges) {
      String origin =
          String.format(
              originFormat,
              sequenceFormatter.apply(range),
              range.time().toLocalDate(),
              formatProposer(range),
              formatAuthorName(range));
      for (int index = 0; index < range.lineCount(); index++) {
        int lineEnd = lineStart;
        while (lineEnd < content.length && content[lineEnd] != '\n') {
          lineEnd++;
        }
        String number = Integer.toString(range.startLine() + index);
        output.print(origin + " ".repeat(numberWidth - number.length()) + number + ") ");
        output.printFileLine(content, lineStart, lineEnd);
        output.print("\n");
        lineStart = lineEnd + 1;
      }
    }
  }

  private static int measureColumn(
      List<BlameResult.Range> ranges, Function<BlameResult.Range, String> formatter) {
    return ranges.stream().map(formatter).mapToInt(String::length).reduce(1, Math::max);
  }

  /** It precedes the author, whose free text therefore cannot imitate it. */
  private static String formatProposer(BlameResult.Range range) {
    return "[" + TerminalText.escapeLine(requireNonNullElse(range.proposer(), "?")) + "]";
  }

  private static String formatAuthorName(BlameResult.Range range) {
    int addressIndex = range.author().indexOf(" <");
    return TerminalText.escapeLine(
        addressIndex > 0 ? range.author().substring(0, addressIndex) : range.author());
  }
}
