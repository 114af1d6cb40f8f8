package dev.piton.sim.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.sim.InvalidInputException;
import dev.piton.sim.SimJson;
import dev.piton.sim.trace.TraceEvent.Direction;
import dev.piton.sim.trace.TraceEvent.FaultAction;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Streams a trace, which is gzipped if its name ends in {@code .gz}. It accepts CRLF, a byte order
 * mark, blank lines and any letter case in field names and keywords, and ignores unknown fields.
 */
public final class TraceReader implements AutoCloseable {
  static final int MAX_HOST_COUNT = 100_000;
  private static final int MAX_FILE_SIZE_BYTES = 1 << 30;
  private static final long MAX_TIME_MILLIS = 7L * 24 * 3600 * 1000;
  private static final int MAX_DRAFT_COUNT = 100;
  private static final long MAX_DELAY_MILLIS = 60_000;
  private static final long MAX_CLOCK_STEP_MILLIS = 365L * 24 * 3600 * 1000;

  /** A watch that starts with the last job must end before the replay's drain timeout. */
  private static final long MAX_WATCH_MILLIS = 60_000;

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final Path file;
  private final BufferedReader reader;
  private long lineNumber;
  private long previousMicros;

  public TraceReader(Path file) throws IOException {
    this.file = file;
    InputStream input = Files.newInputStream(file);
    reader =
        new BufferedReader(
            new InputStreamReader(
                file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input,
                UTF_8.newDecoder()));
  }

  /**
   * Returns the next event, or null at the end.
   *
   * @throws InvalidInputException with the line number and field, if the trace is malformed
   */
  public @Nullable TraceEvent readEvent() throws IOException {
    for (String line = readLine(); line != null; line = readLine()) {
      String json = line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
      if (!json.isBlank()) {
        TraceFields fields = parseLine(file + " line " + lineNumber, json);
        TraceEvent event = parseEvent(fields);
        if (event.atMicros() < previousMicros) {
          throw fields.reject(
              "at_ms", "at least " + previousMicros / 1000.0 + ", since a trace is sorted");
        }
        previousMicros = event.atMicros();
        return event;
      }
    }
    return null;
  }

  private @Nullable String readLine() throws IOException {
    lineNumber++;
    try {
      return reader.readLine();
    } catch (CharacterCodingException e) {
      throw new InvalidInputException(
          "%s is not UTF-8 at or after line %d; save it as UTF-8".formatted(file, lineNumber));
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private static TraceFields parseLine(String location, String json) {
    try {
      return new TraceFields(location, "", SimJson.MAPPER.readTree(json));
    } catch (JacksonException e) {
      throw new InvalidInputException(
          location + ": expected one JSON object a line: " + e.getOriginalMessage());
    }
  }

  private static TraceEvent parseEvent(TraceFields fields) {
    long atMicros = Math.round(fields.getNumber("at_ms", MAX_TIME_MILLIS) * 1000);
    if (fields.getString("op").strip().equalsIgnoreCase("fault")) {
      return parseFault(atMicros, fields);
    }
    if (fields.getString("op").strip().equalsIgnoreCase("replace")) {
      return new TraceEvent.Replacement(
          atMicros, fields.getInt("host", MAX_HOST_COUNT - 1), parseDuration(fields));
    }
    Operation operation = fields.getEnum("op", Operation.class);
    int host = fields.getInt("host", MAX_HOST_COUNT - 1);
    String label = fields.findString("label");
    if (operation == Operation.MERGE) {
      int baseLag = fields.has("base_lag") ? fields.getInt("base_lag", Integer.MAX_VALUE) : 0;
      List<ScriptedEdit> files =
          fields.getObjects("files").stream().map(TraceReader::parseEdit).toList();
      int draftCount = fields.has("drafts") ? fields.getInt("drafts", MAX_DRAFT_COUNT) : 0;
      return new TraceEvent.Merge(atMicros, host, baseLag, files, draftCount, label);
    }
    List<String> paths =
        (operation.selectsPaths() || operation == Operation.WATCH
                ? fields.getStrings("paths")
                : List.of(fields.getString("path")))
            .stream().map(TraceReader::trimPath).toList();
    Integer lag = fields.has("lag") ? fields.getInt("lag", Integer.MAX_VALUE) : null;
    if (operation == Operation.WATCH) {
      long durationMillis = (long) fields.getNumber("duration_ms", MAX_WATCH_MILLIS);
      return new TraceEvent.Watch(
          atMicros, host, paths, lag == null ? 0 : lag, durationMillis, label);
    }
    return new TraceEvent.Read(
        atMicros,
        host,
        operation,
        paths,
        lag,
        label,
        operation == Operation.LARGE || (operation == Operation.CHECKOUT && fields.has("via"))
            ? parsePlan(fields)
            : null);
  }

  private static long parseDuration(TraceFields fields) {
    return fields.has("duration_ms") ? (long) fields.getNumber("duration_ms", MAX_TIME_MILLIS) : 0;
  }

  private static ReadPlan parsePlan(TraceFields fields) {
    return new ReadPlan(
        fields.has("reads")
            ? fields.getEnum("reads", ReadPlan.Pattern.class)
            : ReadPlan.Pattern.ALL,
        fields.getEnum("via", ReadPlan.Access.class),
        fields.has("sample") ? fields.getInt("sample", ReadPlan.SAMPLE_COUNT - 1) : 0);
  }

  private static ScriptedEdit parseEdit(TraceFields fields) {
    String path = trimPath(fields.getString("path"));
    ScriptedEdit.Action action = fields.getEnum("action", ScriptedEdit.Action.class);
    return action == ScriptedEdit.Action.DELETE
        ? new ScriptedEdit(path, action, 0, 0)
        : new ScriptedEdit(
            path, action, fields.getInt("size", MAX_FILE_SIZE_BYTES), fields.getSeed("seed"));
  }

  private static TraceEvent parseFault(long atMicros, TraceFields fields) {
    FaultAction action = fields.getEnum("action", FaultAction.class);
    return new TraceEvent.Fault(
        atMicros,
        action,
        parseTarget(action, fields),
        parseDuration(fields),
        fields.has("direction") ? fields.getEnum("direction", Direction.class) : Direction.BOTH,
        action == FaultAction.SLOW ? (long) fields.getNumber("delay_ms", MAX_DELAY_MILLIS) : 0,
        action == FaultAction.STEP_CLOCK
            ? (long) fields.getNumber("offset_ms", -MAX_CLOCK_STEP_MILLIS, MAX_CLOCK_STEP_MILLIS)
            : 0,
        action == FaultAction.CHANGE_VOTERS ? parseVoterChange(fields) : null);
  }

  private static FaultTarget parseTarget(FaultAction action, TraceFields fields) {
    FaultTarget target;
    try {
      target = FaultTarget.parse(fields.getString("target"));
    } catch (IllegalArgumentException e) {
      throw fields.reject("target", String.valueOf(e.getMessage()));
    }
    if (action == FaultAction.CHANGE_VOTERS && !target.kind().isStore()) {
      throw fields.reject("target", "store-leader or store-follower");
    }
    return target;
  }

  private static VoterChange parseVoterChange(TraceFields fields) {
    return new VoterChange(
        fields.getChoice("absence", VoterChange.ABSENCES),
        fields.getInt("add", VoterChange.MAX_CHANGE_COUNT),
        fields.getInt("remove", VoterChange.MAX_CHANGE_COUNT),
        fields.getChoice("aftermath", VoterChange.AFTERMATHS));
  }

  /** Removes the leading {@code ./} and trailing {@code /} that the API accepts. */
  private static String trimPath(String path) {
    String relative = path.equals(".") ? "" : path.startsWith("./") ? path.substring(2) : path;
    return relative.endsWith("/") ? relative.substring(0, relative.length() - 1) : relative;
  }
}
