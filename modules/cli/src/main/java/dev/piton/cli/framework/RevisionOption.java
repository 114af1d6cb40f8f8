package dev.piton.cli.framework;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Revision;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --rev} mixin. */
public final class RevisionOption {
  public static final String FORMS =
      "A revision is main, HEAD, a changeset id or its start, a sequence number, git:COMMIT, tag:NAME or branch:NAME; ~N goes back N changesets.";

  @Option(names = "--rev", paramLabel = "REV", description = "Default: main. " + FORMS)
  private @Nullable Revision revision;

  RevisionOption() {
    this(null);
  }

  public RevisionOption(@Nullable Revision revision) {
    this.revision = revision;
  }

  public Revision getRevision() {
    return requireNonNullElse(revision, Revision.main());
  }

  /** Returns null without the option. */
  public @Nullable Revision findRevision() {
    return revision;
  }
}
