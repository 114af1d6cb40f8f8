package dev.piton.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.FileContent;
import dev.piton.api.MainRequest;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.BlameResult;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.TerminalText;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;

@Command(
    name = "blame",
    description = "Show the changeset that last modified each line of a file.",
    footer =
        "%nEach line starts with the sequence number, the date and the author. With --json only the ranges are printed.")
public final class BlameCommand extends FileCommand {
  private static final int MAX_AUTHOR_WIDTH = 24;

  /** Heap bytes per content byte: two in a growing buffer, and two in the string. */
  private static final int CONTENT_COPY_COUNT = 4;

  @Override
  public void run(Invocation invocation) {
    Revision pinned =
        invocation.pinRevision(
            revision.getRevision(),
            () -> Revision.main().resolveId(invocation.getRepository(), createMainRequest()));
    RequestContext context = RequestContext.getCurrent();
    BlameResult blame =
        context.computeWithMemory(() -> invocation.getQueries().blameFile(pinned, path));
    if (json.isEnabled()) {
      invocation.getStdout().printJson(blame);
    } else if (!blame.ranges().isEmpty()) {
      // The server blames at most Limits.MAX_BLAME_BYTES.
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      FileContent.visitFile(
          invocation.getRepository(),
          blame.changeset(),
          path,
          file -> context.holdMemory(CONTENT_COPY_COUNT * file.sizeBytes()),
          content::writeBytes);
      printLines(invocation.getStdout(), blame.ranges(), content.toString(UTF_8));
    }
  }

  /** The bundle brings the changeset and the content, so only the blame takes a further request. */
  private MainRequest createMainRequest() {
    return new MainRequest(
        List.of(
            new MainRequest.Read(MainRequest.Kind.BLAME, List.of(path), null),
            new MainRequest.Read(MainRequest.Kind.BUNDLE, List.of(path), null)));
  }

  private static void printLines(Output output, List<BlameResult.Range> ranges, String content) {
    int sequenceWidth =
        measureColumn(ranges, range -> ChangesetText.formatSequence(range.sequence()));
    int authorWidth =
        Math.min(MAX_AUTHOR_WIDTH, measureColumn(ranges, BlameCommand::formatAuthorName));
    int numberWidth =
        measureColumn(ranges, range -> Integer.toString(range.startLine() + range.lineCount() - 1));
    String originFormat = "%" + sequenceWidth + "s %s %-" + authorWidth + "s ";
    int lineStart = 0;
    for (BlameResult.Range range : ranges) {
      String origin =
          String.format(
              originFormat,
              ChangesetText.formatSequence(range.sequence()),
              range.time().toLocalDate(),
              formatAuthorName(range));
      for (int index = 0; index < range.lineCount(); index++) {
        int lineFeed = content.indexOf('\n', lineStart);
        int lineEnd = lineFeed < 0 ? content.length() : lineFeed;
        String number = Integer.toString(range.startLine() + index);
        output.printLine(
            origin
                + " ".repeat(numberWidth - number.length())
                + number
                + ") "
                + output.escapeFileLine(content.substring(lineStart, lineEnd)));
        lineStart = lineEnd + 1;
      }
    }
  }

  private static int measureColumn(
      List<BlameResult.Range> ranges, Function<BlameResult.Range, String> formatter) {
    return ranges.stream().map(formatter).mapToInt(String::length).reduce(1, Math::max);
  }

  private static String formatAuthorName(BlameResult.Range range) {
    int addressIndex = range.author().indexOf(" <");
    return TerminalText.escapeLine(
        addressIndex > 0 ? range.author().substring(0, addressIndex) : range.author());
  }
}
