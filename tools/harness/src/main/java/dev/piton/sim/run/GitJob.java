package dev.piton.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.sim.trace.ReadPlan.Access;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The commands with which stock Git gets a selection of main, as docs/git.md gives them. */
final class GitJob {
  /** Takes the URL and the paths. Git exits with 128 for any cause, so each is a refusal. */
  private static final String PREAMBLE =
      """
      export GIT_CONFIG_COUNT=2 GIT_CONFIG_KEY_0=http.proxy GIT_CONFIG_VALUE_0= GIT_TERMINAL_PROMPT=0 \\
        GIT_CONFIG_KEY_1=http.extraHeader GIT_CONFIG_VALUE_1="Authorization: Bearer $PITON_TOKEN"
      exec >&2
      """;

  private static final String WHOLE_CLONE = "git clone -q --depth 1 \"$0\" %1$s || exit 4";
  private static final String SPARSE_CLONE =
      """
      git clone -q --depth 1 --filter=blob:none --no-checkout "$0" %1$s && cd %1$s &&
        git sparse-checkout set --cone --sparse-index --skip-checks -- "$@" && git checkout -q main || exit 4
      """;

  private GitJob() {}

  static List<String> buildCommand(Access via, URI node, List<String> paths) {
    boolean selectsAll = paths.isEmpty() || paths.contains("");
    String names =
        paths.stream()
            .map(path -> URLEncoder.encode(path, UTF_8).replace("+", "%20").replace("%2F", "/"))
            .collect(Collectors.joining(","));
    String urlPath =
        selectsAll || via == Access.GIT_PLAIN
            ? "repo"
            : (via == Access.GIT_VIEW ? "view/" : "paths/") + names;
    String script = selectsAll || via == Access.GIT_VIEW ? WHOLE_CLONE : SPARSE_CLONE;
    List<String> command =
        new ArrayList<>(
            List.of(
                "/bin/sh",
                "-c",
                PREAMBLE + script.formatted(LargeJob.DIRECTORY),
                node.resolve("/git/" + urlPath + ".git").toString()));
    command.addAll(paths);
    return command;
  }
}
