package dev.piton.remote.wire;

import dev.piton.api.RequestContext;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One stateless request of a fetch, in protocol v0 or v2. Immutable once it is parsed. */
public final class FetchRequest {
  /** The depth of {@code git fetch --unshallow}. */
  public static final int INFINITE_DEPTH = Integer.MAX_VALUE;

  private static final int MAX_LINE_COUNT = 1_000_000;
  private static final int MAX_EXCLUDED_REF_COUNT = 16;
  private static final int ID_HEAP_BYTES = 96;
  private static final int ID_LENGTH = 2 * GitId.SIZE_BYTES;

  private static final Set<String> V2_OPTIONS =
      Set.of(
          "thin-pack",
          "no-progress",
          "include-tag",
          "ofs-delta",
          "deepen-relative",
          "wait-for-done",
          "sideband-all",
          "done");

  private final Set<GitId> wants = new LinkedHashSet<>();
  private final Set<GitId> haves = new LinkedHashSet<>();
  private final Set<GitId> shallows = new LinkedHashSet<>();
  private final List<String> excludedRefs = new ArrayList<>();
  private final Set<String> options = new LinkedHashSet<>();
  private ObjectFilter filter = ObjectFilter.NONE;
  private @Nullable String filterLine;
  private int depth;
  private @Nullable Long sinceSeconds;
  private boolean hasNegotiation = true;
  private int lineCount;

  private FetchRequest() {}

  /** Reads the arguments of the command {@code fetch}. */
  public static FetchRequest parseV2(PacketReader reader) throws IOException {
    FetchRequest request = new FetchRequest();
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      request.addLine(line);
    }
    reader.checkFlushed();
    return request.validate();
  }

  /** The first want has the capabilities, and the haves are a section of their own. */
  public static FetchRequest parseV0(PacketReader reader) throws IOException {
    FetchRequest request = new FetchRequest();
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      int wantLength = "want ".length() + ID_LENGTH;
      if (request.wants.isEmpty() && line.startsWith("want ") && line.startsWith(" ", wantLength)) {
        request.options.addAll(List.of(line.substring(wantLength + 1).split(" ", -1)));
        request.addLine(line.substring(0, wantLength));
      } else {
        request.addLine(line);
      }
    }
    reader.checkFlushed();
    // Some clients send each earlier round of haves again, with its flush packet.
    request.hasNegotiation = false;
    while (!request.isDone()) {
      String line = reader.readLine();
      if (line == null && reader.getEnd() == PacketReader.End.INPUT) {
        break;
      }
      request.hasNegotiation = true;
      if (line != null) {
        request.addLine(line);
      }
    }
    return request.validate();
  }

  private void addLine(String line) {
    Limits.checkLimit("line count", ++lineCount, MAX_LINE_COUNT);
    int spaceIndex = line.indexOf(' ');
    String value = line.substring(spaceIndex + 1);
    switch (spaceIndex < 0 ? "" : line.substring(0, spaceIndex)) {
      case "want" -> addId(wants, value);
      case "have" -> addId(haves, value);
      case "shallow" -> addId(shallows, value);
      case "filter" -> {
        filter = ObjectFilter.parse(value);
        filterLine = line;
      }
      case "deepen" -> depth = (int) Math.min(parseNumber(line, value), INFINITE_DEPTH);
      case "deepen-since" -> sinceSeconds = parseNumber(line, value);
      case "deepen-not" -> {
        excludedRefs.add(value);
        Limits.checkLimit("deepen-not count", excludedRefs.size(), MAX_EXCLUDED_REF_COUNT);
      }
      default -> {
        if (!V2_OPTIONS.contains(line)) {
          throw createLineError(line);
        }
        options.add(line);
      }
    }
  }

  private static void addId(Set<GitId> ids, String text) {
    if (ids.add(GitId.parse(text))) {
      RequestContext.getCurrent().addParsedBytes(ID_HEAP_BYTES);
    }
  }

  private static long parseNumber(String line, String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw createLineError(line);
    }
    return Long.parseLong(text);
  }

  private static PitonException createLineError(String line) {
    return PitonException.invalidRequest(
        "a fetch cannot have line=" + PitonException.quoteValue(line));
  }

  private FetchRequest validate() {
    if (depth > 0 && (sinceSeconds != null || !excludedRefs.isEmpty())) {
      throw PitonException.invalidRequest("deepen excludes deepen-since and deepen-not");
    }
    return this;
  }

  /** Writes this as a request of v2 that has {@code commonCommits}, and ends the negotiation. */
  public void writeFinalRequest(List<GitId> commonCommits, PacketWriter writer) throws IOException {
    List<String> lines = new ArrayList<>();
    wants.forEach(id -> lines.add("want " + id));
    commonCommits.forEach(id -> lines.add("have " + id));
    shallows.forEach(id -> lines.add("shallow " + id));
    excludedRefs.forEach(name -> lines.add("deepen-not " + name));
    Stream.of("include-tag", "deepen-relative").filter(this::hasOption).forEach(lines::add);
    Stream.of(
            filterLine,
            depth > 0 ? "deepen " + depth : null,
            sinceSeconds == null ? null : "deepen-since " + sinceSeconds,
            "done")
        .filter(Objects::nonNull)
        .forEach(lines::add);
    writer.writeLine("command=fetch");
    writer.writeDelimiter();
    for (String line : lines) {
      writer.writeLine(line);
    }
    writer.writeFlush();
  }

  public List<GitId> getWants() {
    return List.copyOf(wants);
  }

  /** Returns the client's commits in its order, which is newest first. */
  public List<GitId> getHaves() {
    return List.copyOf(haves);
  }

  /** Returns the commits that the client has without their parents. */
  public Set<GitId> getShallows() {
    return shallows;
  }

  public List<String> getExcludedRefs() {
    return excludedRefs;
  }

  public ObjectFilter getFilter() {
    return filter;
  }

  /** Returns 0 for none. */
  public int getDepth() {
    return depth;
  }

  public @Nullable Long findSinceSeconds() {
    return sinceSeconds;
  }

  /** Returns whether the client asks for a new shallow boundary. */
  public boolean isDeepening() {
    return depth > 0 || sinceSeconds != null || !excludedRefs.isEmpty();
  }

  /** Returns whether the request has this argument of v2, or this capability of v0. */
  public boolean hasOption(String option) {
    return options.contains(option);
  }

  public boolean isDone() {
    return hasOption("done");
  }

  /** Returns false for a request of v0 that only asks for the shallow boundary. */
  public boolean hasNegotiation() {
    return hasNegotiation;
  }
}
