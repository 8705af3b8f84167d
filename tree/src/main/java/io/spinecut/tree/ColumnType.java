package io.spinecut.tree;

import io.spinecut.tree.error.SpinecutException;
import java.util.Locale;

/** What a column of a table holds. */
public enum ColumnType {
  STRING,
  NUMBER,
  BOOLEAN;

  public static ColumnType parse(String name) {
    for (ColumnType type : values()) {
      if (type.toString().equals(name)) {
        return type;
      }
    }
    throw SpinecutException.invalid(
        "BAD_OPTION", "a column's type is string, number or boolean, not '" + name + "'");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
