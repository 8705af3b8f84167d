package io.spinecut.formats.input;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.spinecut.tree.Numeral;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The first rows of a CSV file, as one separator splits them. They show what its first line is. */
record CsvSample(String separator, List<String> names, List<List<String>> rows) {
  /** A name alone, such as 10 or 2020, is more likely a value than one of a series of columns. */
  private static final int SHORTEST_SERIES = 2;

  private static final int SHORTEST_COUNT = 4;

  /** The rows that have as many cells as the heading. */
  private List<List<String>> fitting() {
    return rows.stream().filter(row -> row.size() == names.size()).toList();
  }

  /**
   * Above 0 if this reading is likelier than one with a rarer separator, and 0 if there is no
   * telling. Both split the heading.
   */
  int compareToRarer(CsvSample rarer, TableOptions options) {
    int order = Integer.compare(fitting().size(), rarer.fitting().size());
    order = order != 0 ? order : Boolean.compare(rarer.splitsQuotes(), splitsQuotes());
    if (order != 0) {
      return order;
    }
    boolean isProse = separator.endsWith(" ") || names.stream().anyMatch(it -> it.startsWith(" "));
    if (rarer.separator.startsWith("\t") || isProse || rarer.hasOnlyInAmounts(separator, options)) {
      return -1;
    }
    if (Boolean.FALSE.equals(options.header())) {
      // A name seldom has a separator in it, but the cells of a row may well all have some.
      return 0;
    }
    order = Integer.compare(names.size(), rarer.names.size());
    return order == 0 && fitting().isEmpty() ? -1 : order;
  }

  private boolean splitsQuotes() {
    return Stream.concat(Stream.of(names), rows.stream())
        .anyMatch(row ->
            row.stream().filter(it -> it.chars().filter(c -> c == '"').count() % 2 == 1).count()
                > 1);
  }

  private boolean hasOnlyInAmounts(String mark, TableOptions options) {
    boolean startsWithRow = Boolean.FALSE.equals(options.header());
    List<String> cells =
        Stream.concat(startsWithRow ? Stream.of(names) : Stream.empty(), rows.stream())
            .flatMap(List::stream)
            .filter(it -> it.contains(mark))
            .toList();
    // In 1,5;6,3 every cell would be an amount, and only the names or the decimal mark can tell.
    return !cells.isEmpty()
        && (mark.equals(options.decimal()) || names.stream().anyMatch(it -> !it.contains(mark)))
        && cells.stream().allMatch(it -> CellKind.of(it) == CellKind.AMOUNT);
  }

  /** Whether the first line is one number with a decimal comma, which this splits in two. */
  boolean splitsOneNumber() {
    return separator.equals(",")
        && names.size() == 2
        && new CsvNumbers(",", true).reads(String.join(",", names).strip());
  }

  /** Whether this separator makes a wider table of the rows than another makes of the heading. */
  boolean showsTableBelow(CsvSample chosen) {
    if (chosen.names.size() == 1
        && (ColumnNames.isUsual(chosen.names.getFirst())
            || isInSmallLetters(chosen.names.getFirst()))
        && !mayHaveHeadingBelow()) {
      return false;
    }
    long alike =
        rows.stream()
            .filter(row -> row.size() > names.size())
            .collect(groupingBy(List::size, counting()))
            .values()
            .stream()
            .reduce(0L, Math::max);
    return alike > 1
        && 2 * alike > rows.size()
        && (chosen.names.size() == 1
            || (separator.charAt(0) != chosen.separator.charAt(0)
                && alike > chosen.fitting().size()));
  }

  private boolean mayHaveHeadingBelow() {
    List<List<String>> wide = rows.stream().filter(row -> row.size() > 1).toList();
    return !wide.isEmpty()
        && (wide.getFirst().stream().anyMatch(ColumnNames::isUsual)
            || new CsvSample(separator, wide.getFirst(), wide.subList(1, wide.size()))
                .hasWordAboveData());
  }

  /** Whether it is a title in the first cell, which a spreadsheet pads with empty ones. */
  boolean startsWithPaddedTitle() {
    return names.size() > 1 && names.stream().skip(1).allMatch(String::isBlank);
  }

  /**
   * Whether the first line has gaps, is prose or has a date or a number, and stands alone or above
   * what looks like a heading.
   */
  boolean mayStartWithTitle() {
    long filled = names.stream().filter(it -> !it.isBlank()).count();
    List<List<String>> below = fitting();
    // A title with a comma in it has a space after that, which the rows lack.
    boolean isProse = names.stream().anyMatch(it -> it.startsWith(" ") || it.endsWith(":"));
    boolean hasData = names.stream().anyMatch(it -> CellKind.of(it).isData());
    if ((filled == names.size() && !isProse && !hasData) || below.isEmpty()) {
      return false;
    }
    var rest = new CsvSample(separator, below.getFirst(), below.subList(1, below.size()));
    // An index of pandas has no name, so a last name alone may be a heading.
    return rest.names.stream().allMatch(it -> CellKind.of(it) == CellKind.TEXT)
        && (rest.hasWordAboveData() || (filled == 1 && names.getLast().isBlank()));
  }

  /** Whether the first line looks like the rows below it. */
  boolean mayStartWithRow() {
    List<String> suspects = columns().filter(this::isLikeItsCells).mapToObj(names::get).toList();
    if (suspects.isEmpty()) {
      return false;
    }
    List<BigDecimal> numbers = names.stream().map(Numeral::parse).filter(Objects::nonNull).toList();
    if (!suspects.stream().allMatch(it -> CellKind.of(it).isNumber())) {
      return !hasWordAboveData();
    }
    boolean areYears =
        columns()
            .filter(this::isLikeItsCells)
            .allMatch(at ->
                CellKind.of(names.get(at)) == CellKind.YEAR && !has(at, it -> it == CellKind.YEAR));
    if (hasWordAboveData()) {
      // A word with digits in it may be a code among numbers.
      return !areYears
          && wordsAboveData().allMatch(it -> it.matches("(?s).*\\d.*"))
          && (!isSeries(numbers)
              || (!countsColumns(numbers)
                  && wordsAboveData().allMatch(it -> it.matches("[A-Z0-9-]+"))));
    }
    return !(areYears && namesYears(numbers)) && !countsColumns(numbers);
  }

  /**
   * The size of the numbers below shows nothing, since a first row may have 2023 above 5 and 7. So
   * it takes a name before the years, or a series of them.
   */
  private boolean namesYears(List<BigDecimal> years) {
    long recent = years.stream().filter(it -> isRecentYear(it.toString())).count();
    return isSeries(years)
        ? isNameOfWords(0) || recent > 0
        : isNameOfWords(0) && recent == years.size();
  }

  /** Whether a word is a usual name, or is in small letters above cells that all have capitals. */
  private boolean isNameOfWords(int column) {
    return ColumnNames.isUsual(names.get(column))
        || (isInSmallLetters(names.get(column))
            && CellKind.of(names.get(column)) == CellKind.TEXT
            && fitting().size() > 1
            && fitting().stream().allMatch(row -> row.get(column).matches("\\p{Lu}.*")));
  }

  private static boolean isInSmallLetters(String name) {
    return name.matches("[\\p{Ll}_]+");
  }

  /** But for 2000, which is as often an amount. */
  private static boolean isRecentYear(String name) {
    return name.matches("199\\d|200[1-9]|20[1-3]\\d");
  }

  /**
   * Whether the last column may be the sizes of groups, which pandas heads with 0, and doesn't
   * count on from that.
   */
  private boolean isAboveCounts() {
    return names.getLast().equals("0")
        && isInSmallLetters(names.getFirst())
        && !fitting().isEmpty()
        && !fitting().getFirst().getLast().equals("1")
        && fitting().stream().allMatch(row -> row.getLast().matches("[1-9]\\d*"));
  }

  private static boolean isSeries(List<BigDecimal> numbers) {
    List<BigDecimal> sorted = numbers.stream().distinct().sorted().toList();
    return numbers.size() >= SHORTEST_SERIES
        && (numbers.equals(sorted) || numbers.equals(sorted.reversed()));
  }

  /** As pandas numbers the columns after its index, and people the days after a name. */
  private boolean countsColumns(List<BigDecimal> numbers) {
    int first = !numbers.isEmpty() && numbers.getFirst().signum() == 0 ? 0 : 1;
    return (numbers.size() < names.size() || first == 0)
        && (numbers.size() >= SHORTEST_COUNT
            || (isNameOfWords(0) && (numbers.size() > 2 || (first == 0 && isAboveCounts())))
            || (first == 0 && names.getFirst().isBlank()))
        && IntStream.range(0, numbers.size())
            .allMatch(at -> numbers.get(at).compareTo(BigDecimal.valueOf((long) first + at)) == 0);
  }

  private boolean isLikeItsCells(int column) {
    CellKind name = CellKind.of(names.get(column));
    List<CellKind> cells = kinds(column);
    if (name.isNumber()) {
      return rows.isEmpty()
          || cells.stream().anyMatch(it -> it.isNumber() || it == CellKind.AMOUNT);
    }
    return name.isData()
        && cells.stream().anyMatch(it -> it == name || (name == CellKind.PADDED && it.isNumber()));
  }

  private boolean hasWordAboveData() {
    return wordsAboveData().findAny().isPresent();
  }

  private Stream<String> wordsAboveData() {
    return columns()
        .filter(at -> CellKind.of(names.get(at)) == CellKind.TEXT && has(at, CellKind::isData))
        .mapToObj(names::get);
  }

  /** Whether a column has values, and only of some kinds. */
  private boolean has(int column, Predicate<CellKind> kinds) {
    List<CellKind> cells = kinds(column);
    return !cells.isEmpty() && cells.stream().allMatch(kinds);
  }

  private List<CellKind> kinds(int column) {
    return fitting().stream()
        .map(row -> CellKind.of(row.get(column)))
        .filter(kind -> kind != CellKind.MISSING)
        .toList();
  }

  private IntStream columns() {
    return IntStream.range(0, names.size());
  }
}
