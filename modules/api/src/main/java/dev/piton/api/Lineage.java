package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Description;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.Text;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a draft came about. The leader records it in the description's extensions, which no field of
 * the HTTP API can set. docs/formats.md specifies the keys.
 *
 * @param predecessor the draft that this one rewrites; null only for {@link Kind#ORIGINAL}
 * @param reverts the changeset that this draft undoes
 * @param hasCollision whether a rewrite has put another file at the path of one, without a copy
 *     source. A file that the draft modifies may then have become another
 * @param branch the release branch for which the draft is; null for that of its parent, if any
 */
public record Lineage(
    Kind kind,
    @Nullable ChangesetId predecessor,
    @Nullable ChangesetId reverts,
    boolean hasCollision,
    @Nullable String branch) {
  /** The first draft of a change that is no revert. */
  public static final Lineage ORIGINAL = new Lineage(Kind.ORIGINAL, null, null, false, null);

  private static final String SQUASHED_KEY = "squashed";

  private static final String PROPOSER_KEY = "proposer";
  private static final String EDITORS_KEY = "editors";
  private static final String PREDECESSOR_KEY = "predecessor";
  private static final String REWRITE_KEY = "rewrite";
  private static final String REVERTS_KEY = "reverts";
  private static final String COLLISION_KEY = "collision";

  /** The whole message of a revert before release 0.7.0, which recorded nothing else. */
  private static final Pattern LEGACY_REVERT_MESSAGE =
      Pattern.compile("Revert \"[^\n]*\"\n\nThis reverts changeset ([0-9a-f]{64})\\.\n");

  /** The relation of a draft to its predecessor. The order is part of the protocol. */
  public enum Kind {
    ORIGINAL,
    /** The same edits on another parent, merged without a conflict. */
    REBASE,
    /** A rebase with resolved conflicts. */
    RESOLUTION,
    /** Other edits, or another message. */
    AMENDMENT;

    private static final List<Kind> KINDS = List.of(values());

    String getWireName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Lineage {
    if ((kind == Kind.ORIGINAL) != (predecessor == null)) {
      throw PitonException.invalidRequest(
          "rewrite=" + kind.getWireName() + " does not fit predecessor=" + predecessor);
    }
  }

  public static Lineage ofRevert(ChangesetId reverted) {
    return new Lineage(Kind.ORIGINAL, null, reverted, false, null);
  }

  /** Returns the lineage of a rewrite of {@code predecessor}, which inherits its facts. */
  public static Lineage ofRewrite(Repository repository, Kind kind, ChangesetId predecessor) {
    Changeset draft = repository.readChangeset(predecessor);
    return new Lineage(
        kind, predecessor, findReverted(draft), hasCollision(draft), draft.findBranch());
  }

  public Lineage withCollision() {
    return new Lineage(kind, predecessor, reverts, true, branch);
  }

  public Lineage withBranch(@Nullable String newBranch) {
    return new Lineage(kind, predecessor, reverts, hasCollision, newBranch);
  }

  /**
   * Returns the extensions of a draft of a change that {@code proposer} started, which {@code
   * subject} creates.
   */
  public Map<String, String> toExtensions(
      String proposer, String subject, Function<ChangesetId, Changeset> reader) {
    Stream<String> editors =
        Stream.concat(
            Stream.ofNullable(predecessor)
                .map(reader)
                .flatMap(draft -> listEditors(draft).stream()),
            kind == Kind.REBASE ? Stream.empty() : Stream.of(subject));
    Map<String, String> extensions = createExtensions(proposer, editors, reverts, hasCollision);
    if (predecessor != null) {
      extensions.put(PREDECESSOR_KEY, predecessor.toString());
      extensions.put(REWRITE_KEY, kind.getWireName());
    }
    return extensions;
  }

  /** Returns the extensions of the changeset as which {@code drafts} land: one, or a squash. */
  public static Map<String, String> createLandExtensions(
      String proposer, List<Changeset> drafts, boolean hasCollision) {
    boolean isSquash = drafts.size() > 1;
    Map<String, String> extensions =
        createExtensions(
            proposer,
            drafts.stream()
                .flatMap(draft ->
                    Stream.concat(
                        listEditors(draft).stream(), Stream.ofNullable(findProposer(draft)))),
            isSquash ? null : findReverted(drafts.getFirst()),
            hasCollision || drafts.stream().anyMatch(Lineage::hasCollision));
    if (isSquash) {
      extensions.put(SQUASHED_KEY, "true");
    }
    return extensions;
  }

  /** Returns {@code extensions} with each of {@code writers} as the proposer or an editor. */
  public static Map<String, String> addEditors(
      Map<String, String> extensions, Set<String> writers) {
    String proposer = extensions.get(PROPOSER_KEY);
    if (proposer == null) {
      return extensions;
    }
    Map<String, String> result = new HashMap<>(extensions);
    result.putAll(
        createExtensions(
            proposer,
            Stream.concat(extensions.getOrDefault(EDITORS_KEY, "").lines(), writers.stream()),
            null,
            false));
    return result;
  }

  private static Map<String, String> createExtensions(
      String proposer,
      Stream<String> editors,
      @Nullable ChangesetId reverts,
      boolean hasCollision) {
    Map<String, String> extensions = new HashMap<>(Map.of(PROPOSER_KEY, proposer));
    List<String> others =
        editors.filter(Predicate.not(proposer::equals)).distinct().sorted().toList();
    if (!others.isEmpty()) {
      Limits.checkLimit("editors count", others.size(), Limits.MAX_STACK_DRAFT_COUNT);
      extensions.put(EDITORS_KEY, String.join("\n", others));
    }
    if (reverts != null) {
      extensions.put(REVERTS_KEY, reverts.toString());
    }
    if (hasCollision) {
      extensions.put(COLLISION_KEY, "true");
    }
    return extensions;
  }

  /** Returns whether a release before 0.7.0 made this draft, or landed this changeset from one. */
  public static boolean isUnrecorded(Changeset changeset) {
    return findProposer(changeset) == null;
  }

  /** Returns the subject that started the change, or null if only the draft index has it. */
  public static @Nullable String findProposer(Changeset changeset) {
    Description description = changeset.description();
    return changeset.isDraft() || description.draft() != null
        ? description.extensions().get(PROPOSER_KEY)
        : description.subject();
  }

  /** Returns the predecessor of {@code draft} if it is a rewrite of {@code kind}, or null. */
  public static @Nullable ChangesetId findPredecessor(Changeset draft, Kind kind) {
    Map<String, String> extensions = draft.description().extensions();
    return kind.getWireName().equals(extensions.get(REWRITE_KEY))
        ? parseId(extensions.get(PREDECESSOR_KEY))
        : null;
  }

  /**
   * Returns the subjects beside the proposer that have written content of {@code changeset}: in a
   * resolution, an amendment, or a lower draft of a squash.
   */
  public static List<String> listEditors(Changeset changeset) {
    return changeset.description().extensions().getOrDefault(EDITORS_KEY, "").lines().toList();
  }

  public static boolean hasCollision(Changeset changeset) {
    return changeset.description().extensions().containsKey(COLLISION_KEY);
  }

  /** Returns whether the drafts below {@link Description#draft} also landed as this changeset. */
  public static boolean isSquash(Description description) {
    return description.draft() != null && description.extensions().containsKey(SQUASHED_KEY);
  }

  public static @Nullable ChangesetId findPredecessor(Changeset draft) {
    return parseId(draft.description().extensions().get(PREDECESSOR_KEY));
  }

  /** Returns the changeset that {@code changeset} reverts, or null. */
  public static @Nullable ChangesetId findReverted(Changeset changeset) {
    Description description = changeset.description();
    if (!isUnrecorded(changeset)) {
      return parseId(description.extensions().get(REVERTS_KEY));
    }
    if (!(description.message() instanceof Text.Inline message)) {
      return null;
    }
    Matcher matcher = LEGACY_REVERT_MESSAGE.matcher(message.value());
    return matcher.matches() ? ChangesetId.parse(matcher.group(1)) : null;
  }

  private static @Nullable ChangesetId parseId(@Nullable String text) {
    return text == null ? null : ChangesetId.parse(text);
  }

  public void writeTo(Encoder encoder) {
    encoder
        .writeByte(Kind.KINDS.indexOf(kind))
        .writeOptional(predecessor, (id, output) -> output.writeDigest(id.digest()))
        .writeOptional(reverts, (id, output) -> output.writeDigest(id.digest()))
        .writeBoolean(hasCollision)
        .writeOptional(branch, (name, output) -> output.writeString(name));
  }

  public static Lineage readFrom(Decoder decoder) {
    int code = decoder.readByte();
    Decoder.check(code < Kind.KINDS.size(), "a lineage has an unknown kind");
    return new Lineage(
        Kind.KINDS.get(code),
        decoder.readOptional(Decoder::readChangesetId),
        decoder.readOptional(Decoder::readChangesetId),
        decoder.readBoolean(),
        decoder.readOptional(Decoder::readString));
  }
}
