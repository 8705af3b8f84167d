package io.spinecut.formats.input;

import io.spinecut.formats.input.CsvColumn.Cell;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the cells of one column have shown, and the type that follows. */
final class ColumnFindings {
  private static final Pattern ADDRESS =
      Pattern.compile("\\d{1,3}(\\.(1\\d\\d|2[0-4]\\d|25[0-5])){3}");

  /** One such as 192.168.001.010 may be either, so it settles nothing. */
  private static final Pattern ADDRESS_OR_AMOUNT =
      Pattern.compile("\\d{1,3}(\\.([01]\\d\\d|2[0-4]\\d|25[0-5])){3}");

  private final Set<Cell> cells = EnumSet.noneOf(Cell.class);

  /** The first number such as 3.10, or empty. */
  private String zeroEnded = "";

  /** The first number such as 1.200 between semicolons, or empty. */
  private String maybeGrouped = "";

  /** Whether another number has a point that can't group digits. */
  private boolean hasDecimalPoint;

  /** Under a decimal comma: the first number whose points may be an address's or a version's. */
  private String dotted = "";

  /** Whether another number there can be no address. */
  private boolean hasPlainAmount;

  void add(Cell cell) {
    cells.add(cell);
  }

  boolean has(Cell cell) {
    return cells.contains(cell);
  }

  /** Takes the spelling of a number, if the file may have decimal commas. */
  void addDoubtfulPoint(char[] chars, int from, int to) {
    if (CsvNumbers.mayBeGrouped(chars, from, to)) {
      maybeGrouped = maybeGrouped.isEmpty() ? new String(chars, from, to - from) : maybeGrouped;
    } else {
      for (int at = from; at < to && !hasDecimalPoint; at++) {
        hasDecimalPoint = chars[at] == '.';
      }
    }
  }

  /** Takes the spelling of a number, if the column may hold versions. */
  void addPossibleVersion(char[] chars, int from, int to) {
    if (zeroEnded.isEmpty() && CsvNumbers.endsInZero(chars, from, to)) {
      zeroEnded = CsvColumn.shown(new String(chars, from, to - from));
    }
  }

  /** Takes the spelling of a number, if points group its digits. */
  void addGroupedByPoints(char[] chars, int from, int to, boolean mayBeVersion) {
    if (mayBeVersion ? dotted.isEmpty() : !hasPlainAmount) {
      String number = new String(chars, from, to - from);
      if (mayBeVersion ? number.matches("\\d++\\.[\\d.]++") : ADDRESS.matcher(number).matches()) {
        dotted = dotted.isEmpty() ? CsvColumn.shown(number) : dotted;
      } else {
        hasPlainAmount = !mayBeVersion && !ADDRESS_OR_AMOUNT.matcher(number).matches();
      }
    }
  }

  void addAll(ColumnFindings later) {
    cells.addAll(later.cells);
    zeroEnded = zeroEnded.isEmpty() ? later.zeroEnded : zeroEnded;
    maybeGrouped = maybeGrouped.isEmpty() ? later.maybeGrouped : maybeGrouped;
    hasDecimalPoint |= later.hasDecimalPoint;
    dotted = dotted.isEmpty() ? later.dotted : dotted;
    hasPlainAmount |= later.hasPlainAmount;
  }

  /** It is null for a column with no value yet. It throws if the user has to settle it. */
  @Nullable ColumnType type(String name, Reading reading) {
    ColumnType given = reading.table().types().get(name);
    ColumnType type = given != null ? given : reading.types().getOrDefault(name, typeOfCells());
    if (!maybeGrouped.isEmpty() && (!hasDecimalPoint || has(Cell.TEXT))) {
      throw SpinecutException.invalid(
          ColumnSurvey.WRONG_TYPE,
          ("the column '%s' has %s in a file with semicolons, where a point often groups digits."
                  + " Give --decimal , if that is %s, or --decimal . if the point is decimal")
              .formatted(name, maybeGrouped, maybeGrouped.replace(".", "")));
    }
    if (!zeroEnded.isEmpty() && given == null && type == ColumnType.NUMBER) {
      throw SpinecutException.invalid(
          ColumnSurvey.WRONG_TYPE,
          "the column '%s' has %s, which as a number equals %s. To keep them apart, %s --type %s; for numbers, give --type %s"
              .formatted(
                  name,
                  zeroEnded,
                  zeroEnded.replaceFirst("\\.?0+$", ""),
                  reading.types().containsKey(name) ? "ingest all rows again with" : "give",
                  CsvColumn.option(name, ColumnType.STRING),
                  CsvColumn.option(name, ColumnType.NUMBER)));
    }
    if (!dotted.isEmpty()
        && !hasPlainAmount
        && given == null
        && !reading.types().containsKey(name)
        && type == ColumnType.NUMBER) {
      throw SpinecutException.invalid(
          ColumnSurvey.WRONG_TYPE,
          "the column '%s' has %s, which with --decimal , is the number %s. To keep it as it is, give --type %s; for numbers, give --type %s"
              .formatted(
                  name,
                  dotted,
                  dotted.replace(".", ""),
                  CsvColumn.option(name, ColumnType.STRING),
                  CsvColumn.option(name, ColumnType.NUMBER)));
    }
    return type;
  }

  private @Nullable ColumnType typeOfCells() {
    if (!has(Cell.TEXT) && has(Cell.NUMBER) && !has(Cell.BOOLEAN)) {
      return ColumnType.NUMBER;
    }
    if (!has(Cell.TEXT) && has(Cell.BOOLEAN) && !has(Cell.NUMBER) && !has(Cell.INFINITY)) {
      return ColumnType.BOOLEAN;
    }
    return cells.stream().allMatch(Cell.NULL::equals) ? null : ColumnType.STRING;
  }

  void write(DataOutput out) throws IOException {
    for (Cell cell : Cell.values()) {
      out.writeBoolean(has(cell));
    }
    Wire.writeText(out, zeroEnded);
    Wire.writeText(out, maybeGrouped);
    out.writeBoolean(hasDecimalPoint);
    Wire.writeText(out, dotted);
    out.writeBoolean(hasPlainAmount);
  }

  static ColumnFindings read(DataInput in) throws IOException {
    var findings = new ColumnFindings();
    for (Cell cell : Cell.values()) {
      if (in.readBoolean()) {
        findings.add(cell);
      }
    }
    findings.zeroEnded = Wire.readText(in);
    findings.maybeGrouped = Wire.readText(in);
    findings.hasDecimalPoint = in.readBoolean();
    findings.dotted = Wire.readText(in);
    findings.hasPlainAmount = in.readBoolean();
    return findings;
  }
}
