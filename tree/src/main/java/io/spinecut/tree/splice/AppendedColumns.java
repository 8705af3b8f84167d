package io.spinecut.tree.splice;

import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.Description;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@link CsvColumns} of an append. */
record AppendedColumns(Manifest base, Manifest source) {
  private static final String OWNER = "the document's";

  /** Those of the new version. It throws if the source doesn't fit. */
  CsvColumns merged(boolean atRoot) {
    requireFit(atRoot);
    CsvColumns stored = base.csvColumns();
    stored.byName().forEach(this::requireStringsToStay);
    // What is known of a stored column stays as it is.
    Set<String> known =
        source.csvColumns().byName().keySet().stream()
            .filter(name ->
                stored.byName().get(name) instanceof CsvColumns.Content cells
                    ? cells.hasText()
                    : mayHave(base, name, JsonType.NUMBER))
            .collect(Collectors.toSet());
    return stored.plus(source.csvColumns().without(known));
  }

  /**
   * Throws unless a table has the columns of more rows for the base. Below the root, it may be
   * another table.
   */
  private void requireFit(boolean atRoot) {
    if (source.csvColumns().isEmpty()) {
      return;
    }
    source.csvColumns().byName().forEach(this::requireSameUnit);
    Collection<String> heading = columnsOf(source);
    Collection<String> names = columnsOf(base);
    // Other names may be the keys of a map, which nobody can spell alike.
    Set<String> untyped = source.csvColumns().byName().keySet();
    List<String> rivals =
        names.stream().filter(it -> untyped.contains(it) || !heading.contains(it)).toList();
    Optional<String> cause = CsvColumns.respelling(untyped, rivals, OWNER);
    if (cause.isEmpty() && atRoot && Collections.disjoint(names, heading)) {
      // The base's files may have had different columns, so a narrower row is suspect too.
      cause = CsvColumns.misfit(heading, names.stream().limit(heading.size()).toList(), OWNER);
    }
    if (cause.isPresent()) {
      throw SpinecutException.invalid("MALFORMED_CSV", "Line 1: " + cause.get());
    }
  }

  /** Up to 0.5.0 some strings were stored as numbers, which are known only by their name. */
  private void requireStringsToStay(String name, CsvColumns.Content stored) {
    boolean hasNumbers =
        source.csvColumns().byName().get(name) instanceof CsvColumns.Content cells
            ? cells.hasNumbers()
            : mayHave(source, name, JsonType.NUMBER, JsonType.BOOLEAN);
    if (stored.hasText() && stored.hasNumbers() && hasNumbers) {
      throw SpinecutException.invalid(
          "MISLEADING_STRING",
          ("the document's column '%s' holds strings from before 0.6.0, and the new rows have numbers or Booleans"
                  + " of that name: write them as strings, or first ingest the document's own export")
              .formatted(name));
    }
  }

  private static boolean mayHave(Manifest document, String name, JsonType... types) {
    LabelTest test = LabelTest.named(NodeKind.ELEMENT, name);
    return Stream.of(types).anyMatch(type -> document.profile().mayHaveType(test, type));
  }

  private void requireSameUnit(String name, CsvColumns.Content content) {
    if (content.hasSeconds()
        && !base.csvColumns().byName().containsKey(name)
        && mayHave(base, name, JsonType.NUMBER, JsonType.ARRAY, JsonType.OBJECT)) {
      throw SpinecutException.invalid(
          "MALFORMED_PARQUET",
          ("the durations in '%s' become seconds, but the document's may be in another unit, as up to 0.4.0:"
                  + " ingest all of it again, or write this column as numbers in that unit")
              .formatted(name));
    }
  }

  /** Only the census has them for a table from another format, or from an earlier release. */
  private static Collection<String> columnsOf(Manifest table) {
    return table.description().names().stream()
        .filter(it -> it.kind() == NodeKind.ELEMENT)
        .map(Description.Name::name)
        .filter(name -> !name.equals("json") && !name.equals("_"))
        .collect(
            Collectors.toCollection(() -> new TreeSet<>(table.csvColumns().byName().keySet())));
  }
}
