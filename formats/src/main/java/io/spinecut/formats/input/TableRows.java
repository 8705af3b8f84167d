package io.spinecut.formats.input;

import io.spinecut.tree.CsvColumns;
import java.util.List;

/** Converts a table. A step writes at most one line, which is empty or has an object. */
interface TableRows extends Converter {
  /** Those that the file gives its columns. They are known once it has given a row. */
  List<String> names();

  /** The columns that the file gives no type, or no unit. */
  default CsvColumns untypedColumns() {
    return CsvColumns.NONE;
  }
}
