package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.Slice;
import java.util.List;

/** Shortens strings before they are copied or carried. */
final class Abridging {
  private Abridging() {}

  static Operator<Texts> apply(Abridgement abridgement, Operator<Texts> text) {
    return Operator.local(
        "abridged",
        List.of(abridgement),
        List.of(text),
        frame -> {
          Texts texts = frame.get(text);
          if (abridgement instanceof Abridgement.Head(int bytes)) {
            return Texts.of(
                frame.scratch(),
                (row, into) -> {
                  texts.read(row, into);
                  into.set(
                      into.bytes(), into.start(), into.start() + Math.min(into.length(), bytes));
                },
                texts.isConstant());
          }
          Slice slice = new Slice();
          return Texts.computed(
              frame.scratch(),
              row -> {
                texts.read(row, slice);
                return abridgement.abridge(slice);
              });
        });
  }
}
