package io.spinecut.synthetic;

import java.util.stream.IntStream;

/** Writes items as text. Subclasses hold the markup of one family of shapes in one notation. */
abstract class ItemWriter implements ItemVisitor {
  private static final long[] WEIGHTS =
      IntStream.rangeClosed(-Fields.MAX_WEIGHT, Fields.MAX_WEIGHT)
          .mapToLong(weight -> TextBuffer.pack(Integer.toString(weight)))
          .toArray();
  private static final long[] SPACED_WORDS =
      Fields.WORDS.stream().mapToLong(word -> TextBuffer.pack(word + " ")).toArray();

  final Fields fields;
  final TextBuffer out;

  ItemWriter(Fields fields, TextBuffer out) {
    this.fields = fields;
    this.out = out;
  }

  static ItemWriter of(Shape shape, Notation notation, Fields fields, TextBuffer out) {
    if (shape.isRealistic()) {
      return notation == Notation.XML
          ? new RealisticXmlWriter(shape, fields, out)
          : new RealisticJsonWriter(shape, notation == Notation.JSONL, fields, out);
    }
    return notation == Notation.XML
        ? new PlainXmlWriter(fields, out)
        : new PlainJsonWriter(shape.isDeep(), fields, out);
  }

  /** The item's weight, packed. */
  final long weight(long id) {
    return WEIGHTS[fields.weight(id) + Fields.MAX_WEIGHT];
  }

  final String status(long id) {
    return Fields.STATUSES.get(fields.name(id));
  }

  final String author(long id) {
    return Fields.AUTHORS.get(fields.author(id));
  }

  final String language(long id) {
    return switch (fields.extraKey(id, 0) % 5) {
      case 0, 1, 2 -> "en";
      case 3 -> "de";
      default -> "fr";
    };
  }

  final void writeText(long id) {
    for (int i = 0, count = fields.wordCount(id); i < count; i++) {
      out.packed(SPACED_WORDS[fields.word(id, i)]);
    }
    out.dropLastByte();
  }
}
