package dev.piton.workspace.state;

import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a workspace's last land has come, from which a rerun continues.
 *
 * @param land the request, until its result is reported and the workspace has moved there
 */
public record PendingOperation(@Nullable LandRecord land, Phase phase) {
  public static final PendingOperation NONE = new PendingOperation(null, new Initial());

  private static final String UNMOVED_PREFIX = "unmoved:";
  private static final String DRAFT_PREFIX = "unmoved-draft:";
  private static final Pattern DRAFT_FORMAT =
      Pattern.compile(DRAFT_PREFIX + "([0-9a-f]{64})\0(.*)", Pattern.DOTALL);

  /** What has followed the last successful land. */
  public sealed interface Phase {}

  /** The base is not the result of a land. */
  public record Initial() implements Phase {}

  /** The base is the result of the land with this {@link LandRecord#command}. */
  public record Moved(String command) implements Phase {}

  /** That land has succeeded, and the workspace could not move to its changeset. */
  public record Unmoved(String command) implements Phase {}

  /**
   * The workspace has since committed a stack on that changeset, whose top is {@code id}.
   *
   * @param paths the files of every draft of the stack
   */
  public record UnmovedDraft(ChangesetId id, List<RepositoryPath> paths) implements Phase {}

  public @Nullable String findLandedCommand() {
    return phase instanceof Moved(String command) ? command : null;
  }

  public @Nullable UnmovedDraft findDraft() {
    return phase instanceof UnmovedDraft draft ? draft : null;
  }

  /** Returns whether {@code record} has landed, and the workspace could not move there. */
  public boolean isUnmoved(LandRecord record) {
    return phase.equals(new Unmoved(record.command())) || phase instanceof UnmovedDraft;
  }

  /** Returns the operation once nothing remains to be done for {@link #land}. */
  public PendingOperation settleLand() {
    return phase instanceof UnmovedDraft ? NONE : new PendingOperation(null, phase);
  }

  /** Returns the local changes that {@link #land} holds. */
  public List<FileEdit> listEdits() {
    return land != null && land.request().withoutBranch() instanceof LandRequest.OfChange request
        ? request.change().files()
        : List.of();
  }

  /** Returns the paths that were landed or committed since the base last moved. */
  public Stream<RepositoryPath> streamPaths() {
    return Stream.concat(
        listEdits().stream().map(FileEdit::path),
        phase instanceof UnmovedDraft draft ? draft.paths.stream() : Stream.empty());
  }

  /** The phase is one string, as in every earlier release. */
  void writeTo(Encoder encoder) {
    String text =
        switch (phase) {
          case Initial _ -> null;
          case Moved(String command) -> command;
          case Unmoved(String command) -> UNMOVED_PREFIX + command;
          case UnmovedDraft(ChangesetId id, List<RepositoryPath> paths) ->
              DRAFT_PREFIX
                  + id
                  + paths.stream().map(path -> "\0" + path).collect(Collectors.joining());
        };
    encoder
        .writeOptional(land, LandRecord::writeTo)
        .writeOptional(text, (value, output) -> output.writeString(value));
  }

  static PendingOperation readFrom(Decoder decoder, Function<Decoder, LandRecord> landReader) {
    LandRecord land = decoder.readOptional(landReader);
    String text = decoder.readOptional(Decoder::readString);
    return new PendingOperation(land, text == null ? new Initial() : parsePhase(text));
  }

  private static Phase parsePhase(String text) {
    Matcher draft = DRAFT_FORMAT.matcher(text);
    if (draft.matches()) {
      return new UnmovedDraft(ChangesetId.parse(draft.group(1)), Text.parsePaths(draft.group(2)));
    }
    return text.startsWith(UNMOVED_PREFIX)
        ? new Unmoved(text.substring(UNMOVED_PREFIX.length()))
        : new Moved(text);
  }
}
