package io.spinecut.formats.input;

import io.spinecut.formats.Format;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Locale;

/** What a source can be written in. */
public enum InputFormat {
  XML(Format.XML),
  JSON(Format.JSON),
  JSONL(Format.JSONL),
  CSV(Format.JSONL),
  PARQUET(Format.JSONL);

  private final Format stored;

  InputFormat(Format stored) {
    this.stored = stored;
  }

  /** The format of the document that it becomes. */
  public Format stored() {
    return stored;
  }

  /** Whether it has to be converted. */
  public boolean isTable() {
    return this != JSONL && stored == Format.JSONL;
  }

  public static InputFormat parse(String name) {
    for (InputFormat format : values()) {
      if (format.name().equalsIgnoreCase(name)) {
        return format;
      }
    }
    throw SpinecutException.invalid(
        "UNKNOWN_FORMAT", "The format must be xml, json, jsonl, csv or parquet");
  }

  /** What a file's name implies, under any compression suffix. */
  public static InputFormat ofFileName(String fileName) {
    return switch (Format.extension(fileName)) {
      case "csv", "tsv" -> CSV;
      case "parquet" -> PARQUET;
      default -> valueOf(Format.ofFileName(fileName).name());
    };
  }

  /** The same for files that must agree. It is XML if there are none. */
  public static InputFormat ofFileNames(List<String> names) {
    InputFormat format = names.isEmpty() ? XML : ofFileName(names.getFirst());
    for (String name : names) {
      if (ofFileName(name) != format) {
        throw SpinecutException.invalid(
            "DIFFERENT_ROOTS",
            "the files need one format, but %s is taken for %s and %s for %s; if they have one, give --format"
                .formatted(names.getFirst(), format, name, ofFileName(name)));
      }
    }
    return format;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
