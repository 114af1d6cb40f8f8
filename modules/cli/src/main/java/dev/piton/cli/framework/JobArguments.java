package dev.piton.cli.framework;

import dev.piton.api.Revision;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of a {@link JobCommand}, in the forms that need no picocli model. */
public record JobArguments(List<String> parameters, RevisionOption revision, JsonOption json) {
  private static final String REVISION_PREFIX = "--rev=";

  /**
   * Returns null unless the only options are {@code --json} and {@code --rev}, each at most once.
   * Throws INVALID_REQUEST for a malformed revision.
   */
  public static @Nullable JobArguments parseArguments(List<String> arguments) {
    List<String> parameters = new ArrayList<>();
    String revision = null;
    boolean isJson = false;
    for (Iterator<String> remaining = arguments.iterator(); remaining.hasNext(); ) {
      String argument = remaining.next();
      if (!argument.startsWith("-")) {
        parameters.add(argument);
      } else if (argument.equals("--")) {
        remaining.forEachRemaining(parameters::add);
      } else if (argument.equals("--json") && !isJson) {
        isJson = true;
      } else if (argument.equals("--rev") && revision == null && remaining.hasNext()) {
        revision = remaining.next();
      } else if (argument.startsWith(REVISION_PREFIX) && revision == null) {
        revision = argument.substring(REVISION_PREFIX.length());
      } else {
        return null;
      }
    }
    return new JobArguments(
        parameters,
        new RevisionOption(revision == null ? null : Revision.parse(revision)),
        new JsonOption(isJson));
  }
}
