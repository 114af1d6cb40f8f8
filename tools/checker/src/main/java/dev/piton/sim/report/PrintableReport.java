package dev.piton.sim.report;

import java.util.List;

/** The result of a simulator command. Its record components are the fields of its JSON form. */
public interface PrintableReport {
  /** Returns the text form. The lines may hold users' text, which the caller escapes. */
  List<String> formatLines();
}
