package dev.piton.cli.review;

import dev.piton.api.DraftEntry;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftState;
import dev.piton.api.query.Continuable;
import dev.piton.api.query.DraftPathsPage;
import dev.piton.api.query.PageRequest;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.CommandJson;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "drafts",
    description = "List drafts, newest first.",
    footer =
        "%nEach line has the id, the state, the subject and the first line of the message. With --watch it starts with the event id, which --after takes.")
public final class DraftsCommand implements Subcommand {
  @Parameters(
      paramLabel = "PATH",
      description = "Only drafts that touch these files or directories.")
  private List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = "--subject",
      paramLabel = "NAME",
      description = "Only drafts that a token of this subject created.")
  private @Nullable String subject;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      converter = StateConverter.class,
      description = "open (the default), superseded, landed or abandoned.")
  private @Nullable DraftState state;

  @Option(
      names = "--change",
      paramLabel = "ID",
      description = "Only this change: a draft and its rebases.")
  private @Nullable ChangesetId change;

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "COUNT",
      description = "Print at most this many. Default: all.")
  private @Nullable Long maxCount;

  @Option(
      names = "--watch",
      description = "Print each new draft and change of state, until interrupted.")
  private boolean isWatch;

  @Option(
      names = "--after",
      paramLabel = "EVENT",
      description = "Start --watch after this event id; 0 is the start. Default: now.")
  private @Nullable Long afterId;

  @Option(
      names = "--paths",
      paramLabel = "DRAFT",
      description = "Print the files that DRAFT and the drafts below it touch.")
  private @Nullable ChangesetId stack;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    boolean hasListOption = subject != null || state != null || change != null || maxCount != null;
    checkUsage(isWatch || afterId == null, "--after needs --watch");
    checkUsage(afterId == null || afterId >= 0, "--after=" + afterId + " is negative");
    checkUsage(maxCount == null || maxCount > 0, "--limit=" + maxCount + " is less than 1");
    if (stack != null) {
      checkUsage(
          !hasListOption && !isWatch && paths.isEmpty(),
          "--paths takes no other argument but --json");
      printPaths(invocation, stack);
    } else if (isWatch) {
      checkUsage(!hasListOption, "--watch selects by PATH only");
      printEvents(invocation.getRepository().getDrafts(), invocation.getStdout());
    } else {
      printList(invocation.getRepository().getDrafts(), invocation.getStdout());
    }
  }

  private void printList(DraftService drafts, Output output) {
    record ListedPage(List<DraftEntry> drafts, long after, @Nullable String next)
        implements Continuable {}
    PagedListing<ListedPage, DraftEntry> listing =
        new PagedListing<>(
            request -> {
              DraftPage page =
                  drafts.listDrafts(
                      new DraftQuery(
                          Objects.requireNonNullElse(state, DraftState.OPEN),
                          subject,
                          change,
                          paths,
                          request.limit(),
                          request.cursor() == null ? null : ChangesetId.parse(request.cursor())));
              return new ListedPage(
                  page.drafts(), page.after(), Objects.toString(page.next(), null));
            },
            "drafts",
            ListedPage::drafts,
            PageRequest.DEFAULT_LIMIT,
            Objects.requireNonNullElse(maxCount, Long.MAX_VALUE));
    if (json.isEnabled()) {
      listing.printJson(output);
    } else {
      listing.printText(output, DraftsCommand::formatEntry);
    }
  }

  private void printEvents(DraftService drafts, Output output) {
    drafts.watchDrafts(
        afterId != null ? afterId : drafts.readLastEventId(),
        paths,
        events -> {
          for (DraftEvents.Event event : events.events()) {
            output.printLine(
                json.isEnabled()
                    ? CommandJson.formatValue(event)
                    : event.id() + " " + formatEntry(event.draft()));
          }
          output.flush();
        });
  }

  private void printPaths(Invocation invocation, ChangesetId draft) {
    PagedListing<DraftPathsPage, RepositoryPath> listing =
        PagedListing.of(
            page -> invocation.getQueries().listDraftPaths(draft, page),
            "paths",
            DraftPathsPage::paths);
    if (json.isEnabled()) {
      listing.printJson(invocation.getStdout());
    } else {
      listing.printText(invocation.getStdout(), TerminalText::quotePath);
    }
  }

  private static String formatEntry(DraftEntry entry) {
    return TerminalText.escapeLine(
        String.join(
            " ",
            entry.changeset().toString(),
            entry.state().getWireName(),
            entry.subject(),
            entry.message().lines().findFirst().orElse("")));
  }

  private static void checkUsage(boolean isValid, String message) {
    if (!isValid) {
      throw new CommandException(ExitCode.USAGE, message);
    }
  }

  static final class StateConverter implements ITypeConverter<DraftState> {
    @Override
    public DraftState convert(String text) {
      try {
        return DraftState.parse(text);
      } catch (PitonException e) {
        throw new TypeConversionException(String.valueOf(e.getMessage()));
      }
    }
  }
}
