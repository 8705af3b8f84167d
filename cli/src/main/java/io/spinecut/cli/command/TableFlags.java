package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.client.CsvOptions;
import io.spinecut.formats.input.TableOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read CSV. */
final class TableFlags {
  @Option(names = "--header", description = "CSV: the first line names the columns.")
  boolean header;

  @Option(
      names = "--no-header",
      description = "CSV: the first line is a row. The columns are column1, column2 and so on.")
  boolean noHeader;

  @Option(names = "--skip", paramLabel = "N", description = "CSV: leave out the first N lines.")
  int skip;

  @Option(names = "--skip-last", paramLabel = "N", description = "CSV: leave out the last N lines.")
  @Nullable Integer skipLast;

  @Option(
      names = "--delimiter",
      paramLabel = "C",
      description = "CSV: the character between cells, or tab.")
  @Nullable String delimiter;

  @Option(names = "--decimal", paramLabel = "C", description = "CSV: the decimal point or comma.")
  @Nullable String decimal;

  @Option(
      names = "--null",
      paramLabel = "WORD",
      description = "CSV: a cell that stands for null. It can be repeated.")
  List<String> nulls = List.of();

  @Option(
      names = "--type",
      paramLabel = "COLUMN=TYPE",
      description = "CSV: string, number or boolean. It can be repeated.")
  List<String> types = List.of();

  /** For files that are converted here. */
  TableOptions options() {
    if (header && noHeader) {
      throw new UsageException("give either --header or --no-header");
    }
    return new TableOptions(
        header || noHeader ? header : null,
        skip,
        skipLast,
        delimiter,
        decimal,
        nulls,
        TableOptions.parseTypes(types));
  }

  /** For sources that the workers fetch. */
  CsvOptions forCluster() {
    TableOptions given = options();
    CsvOptions csv = CsvOptions.NONE;
    csv = given.header() == null ? csv : csv.withHeader(given.header());
    csv = skip == 0 ? csv : csv.withSkip(skip);
    csv = skipLast == null ? csv : csv.withSkipLast(skipLast);
    csv = delimiter == null ? csv : csv.withDelimiter(delimiter);
    csv = decimal == null ? csv : csv.withDecimal(decimal);
    for (String word : given.nulls()) {
      csv = csv.withNull(word);
    }
    for (var column : given.types().entrySet()) {
      csv = csv.withType(column.getKey(), column.getValue().toString());
    }
    return csv;
  }
}
