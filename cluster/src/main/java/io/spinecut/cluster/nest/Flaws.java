package io.spinecut.cluster.nest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.tree.error.SpinecutException;

/** Keeps the first of the rows that can't be nested, and words its error. */
final class Flaws {
  private static final int SHOWN_ID_BYTES = 200;

  private Flaws() {}

  static void note(Findings.Builder findings, Findings.Flaw flaw, long slot) {
    if (findings.getFlaw() == Findings.Flaw.NONE || slot < findings.getFlawedSlot()) {
      findings.setFlaw(flaw).setFlawedSlot(slot);
    }
  }

  /** The error about one row of a range, which so many rows precede. */
  static SpinecutException refusal(Findings.Flaw flaw, Inlet range, int row, long before) {
    StringBuilder name = new StringBuilder("row " + (before + row + 1));
    range.forEachRow((cells, at) -> {
      if (at == row && !cells.next().isBlank()) {
        int length = Math.min(SHOWN_ID_BYTES, cells.end() - cells.start());
        name.append(" (id '")
            .append(new String(cells.bytes(), cells.start(), length, UTF_8))
            .append("')");
      }
    });
    return switch (flaw) {
      case REPEATED_ID ->
          SpinecutException.invalid("REPEATED_ID", name + " has the same id as an earlier row");
      case CYCLE -> SpinecutException.invalid("PARENT_CYCLE", name + " is its own ancestor");
      default ->
          SpinecutException.invalid(
              "BAD_ROWS", name + " can have no children: rows are JSON objects or XML elements");
    };
  }
}
