package io.spinecut.tree.splice;

import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.Description;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The {@link CsvColumns} of an append. */
record AppendedColumns(Manifest base, Manifest source) {
  /** Throws unless a CSV source has the heading of more rows for the base's root. */
  void requireHeading() {
    Set<String> heading = source.csvColumns().byName().keySet();
    if (heading.isEmpty()) {
      return;
    }
    Collection<String> names = columnsOfBase();
    if (Collections.disjoint(names, heading)) {
      // The base's files may have had different columns, so a narrower row is suspect too.
      requireFit(heading, names.stream().limit(heading.size()).toList());
    }
    requireFit(heading, names);
  }

  private static void requireFit(Set<String> heading, Collection<String> names) {
    CsvColumns.misfit(heading, names, "the document's")
        .ifPresent(cause -> {
          throw SpinecutException.invalid("MALFORMED_CSV", "Line 1: " + cause);
        });
  }

  /** Only the census has them for a table from another format, or from an earlier release. */
  private Collection<String> columnsOfBase() {
    return base.description().names().stream()
        .filter(it -> it.kind() == NodeKind.ELEMENT)
        .map(Description.Name::name)
        .filter(name -> !name.equals("json") && !name.equals("_"))
        .collect(Collectors.toCollection(() -> new TreeSet<>(base.csvColumns().byName().keySet())));
  }

  CsvColumns merged() {
    return base.csvColumns()
        .plus(source.csvColumns())
        .withoutTypedIn(base.profile(), base.csvColumns())
        .withoutTypedIn(source.profile(), source.csvColumns());
  }
}
