package dev.piton.server.http;

import dev.piton.model.ChangesetId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a request read or wrote, as far as its URL does not say. For the request log and the audit
 * log. Thread-safe.
 */
public final class ReadRecord {
  private static final int MAX_ARGUMENTS_LENGTH = 8192;

  private final Set<ChangesetId> changesets = new LinkedHashSet<>();
  private List<?> arguments = List.of();
  private List<String> paths = List.of();
  private @Nullable Object write;
  private @Nullable String result;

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

  /**
   * {@code request} is the decoded body of a write. It never becomes text, since it may have
   * content.
   */
  public synchronized void setWrite(Object request) {
    write = request;
  }

  public synchronized @Nullable Object getWrite() {
    return write;
  }

  public synchronized List<?> getArguments() {
    return arguments;
  }

  public synchronized List<ChangesetId> listChangesets() {
    return List.copyOf(changesets);
  }

  /** Names a failure that the body of a response with status 200 reports. */
  public synchronized void setResult(String newResult) {
    result = newResult;
  }

  public synchronized @Nullable String getResult() {
    return result;
  }

  /** Sets the paths that the request selects, if they are not among its arguments. */
  public synchronized void setPaths(List<String> newPaths) {
    paths = newPaths;
  }

  public synchronized List<String> getPaths() {
    return paths;
  }
}
