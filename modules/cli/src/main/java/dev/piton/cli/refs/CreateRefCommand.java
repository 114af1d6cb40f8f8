package dev.piton.cli.refs;

import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.client.protocol.Bodies;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code piton tag} and {@code piton branch}. */
public abstract sealed class CreateRefCommand implements Subcommand {
  private final RefName.Kind kind;

  @Parameters(paramLabel = "NAME", description = "A name that Git accepts. It is permanent.")
  private String name;

  @Mixin private RevisionOption revision;
  @Mixin private JsonOption json;

  private CreateRefCommand(RefName.Kind kind) {
    this.kind = kind;
  }

  @Override
  public void run(Invocation invocation) {
    RefName refName = new RefName(kind, name);
    Repository repository = invocation.getRepository();
    Ref ref =
        RefService.CREATE.call(
            repository,
            invocation.getCaller(),
            new RefService.Creation(refName, revision.getRevision().resolveId(repository)));
    if (json.isEnabled()) {
      invocation.getStdout().printJson(Bodies.ListedRef.of(ref));
    } else {
      invocation.getStdout().printLine(ref.changeset().toString());
    }
  }

  /** {@code piton tag}. */
  @Command(
      name = "tag",
      description = "Give a landed changeset an immutable name, and print its id.")
  public static final class Tag extends CreateRefCommand {
    public Tag() {
      super(RefName.Kind.TAG);
    }
  }

  /** {@code piton branch}. */
  @Command(
      name = "branch",
      description = "Start a release branch at a landed changeset, and print its id.")
  public static final class Branch extends CreateRefCommand {
    public Branch() {
      super(RefName.Kind.BRANCH);
    }
  }
}
