package dev.piton.cli.operations;

import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.TerminalText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Left-aligned columns for a terminal. A null cell is shown as a dash. */
final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  TextTable(String... headings) {
    columnWidths = new int[headings.length];
    addRow((Object[]) headings);
  }

  void addRow(@Nullable Object... cells) {
    List<String> row =
        Arrays.stream(cells)
            .map(cell -> cell == null ? "-" : TerminalText.escapeLine(cell.toString()))
            .toList();
    for (int column = 0; column < row.size(); column++) {
      columnWidths[column] = Math.max(columnWidths[column], row.get(column).length());
    }
    rows.add(row);
  }

  void printTo(Output output) {
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        line.append(cell).repeat(' ', columnWidths[column] - cell.length() + 2);
      }
      output.printLine(line.toString().stripTrailing());
    }
  }
}
