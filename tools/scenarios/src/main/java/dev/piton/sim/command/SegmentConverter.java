package dev.piton.sim.command;

import dev.piton.sim.generate.TraceSegment;
import dev.piton.sim.generate.Workload;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code LABEL=WORKLOAD[@FACTOR]:SECONDS}. */
final class SegmentConverter implements ITypeConverter<TraceSegment> {
  private static final Pattern SEGMENT =
      Pattern.compile("([\\w-]+)=(\\w+)(?:@([0-9]{1,3}(?:\\.[0-9]+)?))?:([1-9][0-9]{0,4})");

  @Override
  public TraceSegment convert(String text) {
    Matcher segment = SEGMENT.matcher(text);
    if (segment.matches()) {
      for (Workload workload : Workload.values()) {
        if (workload.name().equalsIgnoreCase(segment.group(2))) {
          return new TraceSegment(
              segment.group(1),
              workload,
              Integer.parseInt(segment.group(4)),
              segment.group(3) == null ? 1 : Double.parseDouble(segment.group(3)));
        }
      }
    }
    throw new TypeConversionException(
        "'" + text + "' is not LABEL=WORKLOAD:SECONDS, such as rush=peak:300");
  }
}
