package io.spinecut.formats.input;

import io.spinecut.tree.CsvColumns;
import java.util.List;
import java.util.function.Consumer;

/** Converts a table. A step writes at most one line, which is empty or has an object. */
interface TableRows extends Converter {
  /** Those that the file gives its columns. They are known once it has given a row. */
  List<String> names();

  /**
   * Before the first step: tells the key of each number and Boolean that has its type from the
   * file.
   */
  default void onTypedMember(Consumer<String> listener) {}

  /** What the cells so far have shown of the columns that the file gives no type. */
  default CsvColumns untypedColumns() {
    return CsvColumns.NONE;
  }
}
