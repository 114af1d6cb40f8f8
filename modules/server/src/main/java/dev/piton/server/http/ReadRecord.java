package dev.piton.server.http;

import dev.piton.model.ChangesetId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a request read, as far as its URL does not say. For the request log. Thread-safe. */
public final class ReadRecord {
  private static final int MAX_ARGUMENTS_LENGTH = 8192;

  private final Set<ChangesetId> changesets = new LinkedHashSet<>();
  private List<?> arguments = List.of();

  public synchronized void addChangeset(ChangesetId changeset) {
    changesets.add(changeset);
  }

  /** The elements become text only if the request is logged. */
  public synchronized void setArguments(List<?> newArguments) {
    arguments = newArguments;
  }

  public synchronized @Nullable String formatChangesets() {
    return changesets.isEmpty()
        ? null
        : changesets.stream().map(ChangesetId::toString).collect(Collectors.joining(" "));
  }

  public synchronized @Nullable String formatArguments() {
    StringJoiner text = new StringJoiner(" ");
    for (Object argument : arguments) {
      if (text.add(argument.toString()).length() > MAX_ARGUMENTS_LENGTH) {
        return text.toString().substring(0, MAX_ARGUMENTS_LENGTH) + "...";
      }
    }
    return arguments.isEmpty() ? null : text.toString();
  }
}
