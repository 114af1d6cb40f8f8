package dev.piton.sim.run;

import dev.piton.sim.SimJson;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.run.ReadExecutor.Response;
import dev.piton.sim.trace.ReadPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The command line and the output of {@code piton-job}; see {@code tools/native/job.c}. */
public final class LargeJob {
  /** Where the selection appears, in the job's working directory. */
  public static final String DIRECTORY = "files";

  /**
   * What a job printed, with the times of {@link RunClock}.
   *
   * @param readyMicros when the command that provides the files exited
   * @param endMicros when the last file was read, which is before its container is removed
   */
  public record Result(Response response, long readyMicros, long endMicros) {}

  private LargeJob() {}

  /** Returns a command that runs {@code provider}, and then reads {@code paths}. */
  public static List<String> wrapCommand(
      Path executable, ReadPlan plan, List<String> paths, List<String> provider)
      throws IOException {
    List<String> roots =
        paths.isEmpty() || paths.contains("")
            ? List.of("")
            : paths.stream().distinct().filter(path -> !hasAncestor(path, paths)).toList();
    List<String> command =
        new ArrayList<>(
            List.of(
                NativeTools.findTool(executable, "piton-job").toString(),
                plan.reads().getWireName(),
                Integer.toString(plan.sample()),
                DIRECTORY,
                Integer.toString(roots.size())));
    command.addAll(roots);
    command.addAll(provider);
    return command;
  }

  private static boolean hasAncestor(String path, List<String> paths) {
    return paths.stream()
        .anyMatch(other -> path.startsWith(other) && path.startsWith("/", other.length()));
  }

  /** Parses the provider's JSON, if it printed any, and then the job's own line. */
  public static Result readResult(Path output) throws IOException {
    String text = Files.readString(output).strip();
    int separatorIndex = text.lastIndexOf('\n');
    JsonNode job = SimJson.MAPPER.readTree(text.substring(separatorIndex + 1));
    return new Result(
        new Response(
            parsePosition(text.substring(0, separatorIndex + 1)),
            job.required("digest").longValue(),
            job.required("file_count").longValue(),
            job.required("size_bytes").longValue(),
            null),
        RunClock.convertNanoTime(job.required("ready_nanos").longValue()),
        RunClock.convertNanoTime(job.required("end_nanos").longValue()));
  }

  private static @Nullable Position parsePosition(String json) {
    return json.isBlank() ? null : ProcessReadExecutor.toPosition(SimJson.MAPPER.readTree(json));
  }
}
