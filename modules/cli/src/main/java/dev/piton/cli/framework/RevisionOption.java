package dev.piton.cli.framework;

import dev.piton.api.Revision;
import picocli.CommandLine.Option;

/** The {@code --rev} mixin. */
public final class RevisionOption {
  @Option(
      names = "--rev",
      paramLabel = "REV",
      description = "main (the default), a changeset id, a sequence number or git:COMMIT.")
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
