package dev.piton.cli.framework;

import dev.piton.api.Revision;
import picocli.CommandLine.Option;

/** The {@code --rev} mixin. */
public final class RevisionOption {
  public static final String FORMS =
      "A revision is main, a changeset id, a sequence number, git:COMMIT, tag:NAME or branch:NAME.";

  @Option(names = "--rev", paramLabel = "REV", description = "Default: main. " + FORMS)
  private Revision revision;

  RevisionOption() {
    this(Revision.main());
  }

  RevisionOption(Revision revision) {
    this.revision = revision;
  }

  public Revision getRevision() {
    return revision;
  }
}
