package io.spinecut.cli.output;

import io.spinecut.client.JsonObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Aligned columns for people to read. Columns of numbers are aligned on the right. */
public final class TextTable {
  private static final int LONGEST_UNIT = " MiB/s".length();

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;
  private final boolean[] textual;

  public TextTable(String... headings) {
    this(List.of(headings));
  }

  public TextTable(List<String> headings) {
    widths = new int[headings.size()];
    textual = new boolean[headings.size()];
    add(headings);
    Arrays.fill(textual, false);
  }

  /** A column for each of these members. */
  public static TextTable of(List<JsonObject> objects, String... members) {
    TextTable table = new TextTable(members);
    for (JsonObject object : objects) {
      table.add(Arrays.stream(members).map(name -> object.optionalText(name).orElse("")).toList());
    }
    return table;
  }

  public void row(Object... cells) {
    add(Arrays.stream(cells).map(String::valueOf).toList());
  }

  public void add(List<String> cells) {
    List<String> row = cells.stream().map(Printable::of).toList();
    for (int column = 0; column < row.size(); column++) {
      String cell = row.get(column);
      widths[column] = Math.max(widths[column], width(cell));
      textual[column] |= !cell.isEmpty() && !isFigure(cell);
    }
    rows.add(row);
  }

  /** Prints the rows added since the last call. Columns never get narrower. */
  public void print(Terminal terminal) throws IOException {
    if (!rows.isEmpty()) {
      terminal.println(String.join("\n", rows.stream().map(this::line).toList()));
      rows.clear();
    }
  }

  private String line(List<String> row) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < row.size(); column++) {
      String cell = row.get(column);
      String padding = " ".repeat(widths[column] - width(cell));
      boolean left = textual[column] || widths.length == 1;
      line.append(left ? cell + padding : padding + cell).append("  ");
    }
    return line.toString().stripTrailing();
  }

  /** A number, perhaps with a unit, but not prose that happens to start with a digit. */
  static boolean isFigure(String cell) {
    int digits = 0;
    while (digits < cell.length() && "-.,0123456789∞".indexOf(cell.charAt(digits)) >= 0) {
      digits++;
    }
    return digits > 0 && cell.length() - digits <= LONGEST_UNIT;
  }

  private static int width(String cell) {
    return cell.codePointCount(0, cell.length());
  }
}
