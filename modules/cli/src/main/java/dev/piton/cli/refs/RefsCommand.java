package dev.piton.cli.refs;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.client.protocol.Bodies;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "refs",
    description = "List the release branches and the tags, with their changesets.")
public final class RefsCommand implements Subcommand {
  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    PagedListing<Bodies.RefPage, Bodies.ListedRef> listing =
        PagedListing.of(
            page -> Bodies.RefPage.read(invocation.getRepository(), null, page),
            "refs",
            Bodies.RefPage::refs);
    if (json.isEnabled()) {
      listing.printJson(invocation.getStdout());
    } else {
      listing.printText(
          invocation.getStdout(),
          ref -> ref.changeset() + " " + ref.kind() + ":" + TerminalText.escapeLine(ref.name()));
    }
  }
}
