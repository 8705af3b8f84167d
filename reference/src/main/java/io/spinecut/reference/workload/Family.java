package io.spinecut.reference.workload;

import java.util.Objects;
import java.util.function.IntFunction;

/** The texts of one class of queries, and their answers once the pass has ended. */
public interface Family {
  int variants();

  String text(int variant);

  String answer(int variant);

  /** One variant, checked to be in range. */
  default CheckedQuery query(Form form, int variant) {
    Objects.checkIndex(variant, variants());
    return new CheckedQuery(form, text(variant), answer(variant));
  }

  static Family of(int variants, IntFunction<String> text, IntFunction<String> answer) {
    return new Family() {
      @Override
      public int variants() {
        return variants;
      }

      @Override
      public String text(int variant) {
        return text.apply(variant);
      }

      @Override
      public String answer(int variant) {
        return answer.apply(variant);
      }
    };
  }
}
