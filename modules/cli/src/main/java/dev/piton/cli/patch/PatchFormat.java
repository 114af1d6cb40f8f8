package dev.piton.cli.patch;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.RequestContext;
import dev.piton.api.query.PatchOptions;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.TerminalText;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of Git that choose how differences are printed. */
public final class PatchFormat {
  /** Writes the patch of the differences. */
  public interface Source {
    void writePatch(int contextLineCount, OutputStream output) throws IOException;
  }

  private static final int MAX_BAR_WIDTH = 40;
  private static final int FILE_HEAP_BYTES = 300;

  @Option(
      names = {"-p", "--patch"},
      description = "Print the patch.")
  private boolean hasPatchFlag;

  @Option(
      names = {"-U", "--unified"},
      paramLabel = "N",
      description = "Print the patch with N lines of context.")
  private @Nullable Integer contextLineCount;

  @Option(names = "--stat", description = "Print the number of changed lines in each file.")
  private boolean hasStatistics;

  @Option(
      names = "--numstat",
      description = "Print added lines, deleted lines and the path, between tabs.")
  private boolean hasNumbers;

  @Option(names = "--name-only", description = "List only the paths.")
  private boolean hasNames;

  @Option(names = "--name-status", description = "List the files with their status.")
  private boolean hasStatuses;

  @SuppressWarnings("UnusedVariable") // These name what happens anyway.
  @Option(
      names = {"--no-color", "--no-ext-diff"},
      hidden = true)
  private boolean[] defaultFlags = {};

  /** Returns whether the files are listed, which as in Git replaces every other form. */
  public boolean isListing() {
    return hasNames || hasStatuses;
  }

  public boolean omitsStatuses() {
    return hasNames;
  }

  /** Returns whether an option asks for something that {@link #printChanges} prints. */
  public boolean needsContent() {
    return !isListing()
        && (hasPatchFlag || contextLineCount != null || hasStatistics || hasNumbers);
  }

  public void checkOptions(JsonOption json) {
    if (contextLineCount != null && contextLineCount < 0) {
      throw new CommandException(
          ExitCode.USAGE, "--unified=" + contextLineCount + " is less than 0");
    }
    if (json.isEnabled() && needsContent()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--json lists the files; it does not combine with -p, -U, --stat or --numstat");
    }
  }

  /** Prints what the options ask for, and without any the patch. */
  public void printChanges(Output output, Source source) throws IOException {
    boolean hasSummary = hasStatistics || hasNumbers;
    if (hasSummary) {
      List<PatchParser.File> files = new ArrayList<>();
      PatchParser parser =
          new PatchParser(
              file -> {
                files.add(file);
                RequestContext.getCurrent().addParsedBytes(FILE_HEAP_BYTES);
              },
              output::reportProgressIfDue);
      source.writePatch(0, parser);
      parser.finishFile();
      if (hasNumbers) {
        files.forEach(file ->
            output.printLine(
                (file.binarySizes().isEmpty()
                        ? file.addedCount() + "\t" + file.deletedCount()
                        : "-\t-")
                    + "\t"
                    + formatName(file)));
      }
      if (hasStatistics && !files.isEmpty()) {
        printStatistics(output, files);
      }
    }
    if (!hasSummary || hasPatchFlag || contextLineCount != null) {
      output.print(hasSummary ? "\n" : "");
      source.writePatch(
          requireNonNullElse(contextLineCount, PatchOptions.DEFAULT_CONTEXT_LINE_COUNT),
          output.isTerminal() ? new EscapingStream(output) : output.getStream());
    }
  }

  private static String formatName(PatchParser.File file) {
    return (file.oldPath().equals(file.path())
            ? ""
            : TerminalText.quotePath(file.oldPath()) + " => ")
        + TerminalText.quotePath(file.path());
  }

  /** Unlike Git, it abbreviates no path. */
  private static void printStatistics(Output output, List<PatchParser.File> files) {
    int nameWidth = files.stream().mapToInt(file -> formatName(file).length()).max().orElseThrow();
    long maxCount =
        files.stream()
            .mapToLong(file -> file.addedCount() + file.deletedCount())
            .max()
            .orElseThrow();
    int countWidth =
        Math.max(
            Long.toString(maxCount).length(),
            files.stream().allMatch(file -> file.binarySizes().isEmpty()) ? 1 : "Bin".length());
    long divisor = Math.max(1, Math.ceilDiv(maxCount, MAX_BAR_WIDTH));
    for (PatchParser.File file : files) {
      String detail =
          file.binarySizes().isEmpty()
              ? "+".repeat((int) Math.ceilDiv(file.addedCount(), divisor))
                  + "-".repeat((int) Math.ceilDiv(file.deletedCount(), divisor))
              : file.binarySizes().get(1) + " -> " + file.binarySizes().getFirst() + " bytes";
      Object count = file.binarySizes().isEmpty() ? file.addedCount() + file.deletedCount() : "Bin";
      output.printLine(
          (" %-" + nameWidth + "s | %" + countWidth + "s %s")
              .formatted(formatName(file), count, detail)
              .stripTrailing());
    }
    long addedCount = files.stream().mapToLong(PatchParser.File::addedCount).sum();
    long deletedCount = files.stream().mapToLong(PatchParser.File::deletedCount).sum();
    output.printLine(
        " "
            + formatCount(files.size(), "file")
            + " changed"
            + (addedCount > 0 || deletedCount == 0
                ? ", " + formatCount(addedCount, "insertion") + "(+)"
                : "")
            + (deletedCount > 0 || addedCount == 0
                ? ", " + formatCount(deletedCount, "deletion") + "(-)"
                : ""));
  }

  private static String formatCount(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }
}
