package io.spinecut.query.operator;

import io.spinecut.query.column.Texts;
import io.spinecut.query.plan.Filter;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Output;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The first rows of a sorted part, for use in the rest of a query. */
public final class Rankings {
  private Rankings() {}

  /** The first row's first field as a constant string, or "" if there is no row. */
  public static Operator<Texts> first(Output.Part part) {
    Listing listing = new Listing(part, 1);
    return Operator.local(
        "first string",
        List.of(),
        List.of(listing),
        frame -> {
          var entries = frame.get(listing).entries();
          String text = entries.isEmpty() ? "" : entries.getFirst().values().getFirst().text();
          return Texts.constant(frame.scratch(), text.getBytes(StandardCharsets.UTF_8));
        });
  }

  /** The mask of the part's first {@code count} rows, at most {@link Listing#MAX_ROWS}. */
  public static Operator<long[]> leading(Output.Part part, int count) {
    Listing listing = new Listing(part, count);
    boolean inDocument = part.rows().scope() == Operator.Scope.DOCUMENT;
    List<Operator<?>> inputs = new ArrayList<>(List.of(listing, part.rows()));
    if (inDocument) {
      inputs.add(Nodes.POSITION);
    }
    return new Filter(
        "among the first",
        List.of(),
        inputs,
        (frame, rows) -> {
          long[] positions =
              frame.get(listing).whole().stream()
                  .mapToLong(Shortlist.Entry::position)
                  .sorted()
                  .toArray();
          frame.retain(part.rows(), rows);
          frame
              .scratch()
              .retain(
                  rows,
                  row ->
                      Arrays.binarySearch(
                              positions, inDocument ? Nodes.positionOf(frame, row) : row)
                          >= 0);
        });
  }
}
