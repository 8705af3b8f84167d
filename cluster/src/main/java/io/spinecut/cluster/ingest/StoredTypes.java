package io.spinecut.cluster.ingest;

import io.spinecut.tree.ColumnType;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.Description;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.StringKind;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The types of a stored table's columns, which follow from its values. A column of only nulls has
 * none, and neither has one in which JSON has mixed them.
 *
 * @param isAtRoot whether the table is the document's root, and not an array below it
 * @param members runs a query for the types under each key of the table's rows
 * @param strings runs a query for up to {@link #MOST_WORDS} distinct strings under a key
 */
record StoredTypes(
    Manifest manifest,
    boolean isAtRoot,
    Supplier<Map<String, Set<JsonType>>> members,
    Function<String, List<String>> strings) {
  /** A column with so many spellings of a missing value is taken to be mixed. */
  static final int MOST_WORDS = 100;

  private static final Set<JsonType> CONTAINERS = Set.of(JsonType.OBJECT, JsonType.ARRAY);
  private static final Set<String> WRAPPERS = Set.of("json", "_");

  /**
   * It reads the document only if the census leaves out names, counts other members too, or shows
   * strings among numbers.
   */
  Map<String, ColumnType> exact() {
    Description census = manifest.description();
    boolean isFlat =
        census.names().stream()
            .allMatch(
                it -> WRAPPERS.contains(it.name()) || Collections.disjoint(it.types(), CONTAINERS));
    Map<String, Set<JsonType>> found =
        isAtRoot && isFlat && census.unlisted() == 0 ? inCensus(manifest) : members.get();
    return of(manifest, found, name -> areAllMissingWords(strings.apply(name)));
  }

  private static boolean areAllMissingWords(List<String> strings) {
    return strings.size() < MOST_WORDS && strings.stream().allMatch(StoredTypes::isMissingWord);
  }

  private static boolean isMissingWord(String string) {
    String word = string.strip();
    return word.isEmpty()
        || switch (StringKind.of(StringKind.formOf(Slice.of(word)))) {
          // The kind also has what may be a network address.
          case PLACEHOLDER -> !Character.isDigit(word.charAt(0));
          case INFINITY -> true;
          default -> false;
        };
  }

  /** By the census alone, which knows a name but not where it stands. */
  static Map<String, ColumnType> listed(Manifest manifest) {
    return of(manifest, inCensus(manifest), _ -> true);
  }

  private static Map<String, Set<JsonType>> inCensus(Manifest manifest) {
    Map<String, Set<JsonType>> found = new TreeMap<>();
    for (Description.Name name : manifest.description().names()) {
      if (name.kind() == NodeKind.ELEMENT && name.complete()) {
        found.put(name.name(), name.types());
      }
    }
    return found;
  }

  private static Map<String, ColumnType> of(
      Manifest manifest, Map<String, Set<JsonType>> found, Predicate<String> hasOnlyMissingWords) {
    Map<String, ColumnType> columns = new TreeMap<>();
    found.forEach((name, all) -> {
      Set<ColumnType> types = EnumSet.allOf(ColumnType.class);
      types.removeIf(it -> !all.contains(jsonType(it)));
      // Up to 0.5.0 a string of digits was stored as a number, and N/A among numbers as a string.
      if (manifest.csvColumns().byName().get(name) instanceof CsvColumns.Content cells
          && cells.hasNumbers()) {
        if (cells.hasText()) {
          types = Set.of(ColumnType.STRING);
        } else if (types.size() > 1
            && types.contains(ColumnType.STRING)
            && !hasOtherStrings(manifest, name)
            && hasOnlyMissingWords.test(name)) {
          types.remove(ColumnType.STRING);
        }
      }
      if (types.size() == 1) {
        columns.put(name, types.iterator().next());
      }
    });
    return columns;
  }

  /** Whether the census shows strings that no CSV would have left among numbers or Booleans. */
  private static boolean hasOtherStrings(Manifest manifest, String name) {
    StringForms forms = manifest.profile().stringForms(LabelTest.named(NodeKind.ELEMENT, name));
    // It counts the numbers as numerals, and an infinity with the words, which then tell nothing.
    return !forms.mayHave(StringKind.INFINITY)
        && Stream.of(StringKind.values())
            .filter(kind -> kind != StringKind.PLACEHOLDER && kind != StringKind.NUMERAL)
            .anyMatch(forms::mayHave);
  }

  /** Throws if new rows were read with other types, as when another append has come between. */
  void requireAlike(Map<String, ColumnType> added) {
    if (added.entrySet().stream().noneMatch(it -> mayDiffer(it.getKey(), it.getValue()))) {
      return;
    }
    Map<String, ColumnType> stored = exact();
    added.forEach((name, type) -> {
      if (stored.getOrDefault(name, type) != type) {
        throw SpinecutException.invalid(
            "COLUMN_TYPE",
            "the document's column '%s' has the type %s, but the new rows were read as %s: append them again with --type '%1$s=%2$s'"
                .formatted(name, stored.get(name), type));
      }
    });
  }

  private boolean mayDiffer(String name, ColumnType type) {
    LabelTest test = LabelTest.named(NodeKind.ELEMENT, name);
    return Stream.of(ColumnType.values())
        .anyMatch(other -> other != type && manifest.profile().mayHaveType(test, jsonType(other)));
  }

  private static JsonType jsonType(ColumnType type) {
    return JsonType.valueOf(type.name());
  }
}
