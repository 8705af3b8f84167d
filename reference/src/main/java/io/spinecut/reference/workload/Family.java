package io.spinecut.reference.workload;

import java.util.function.IntFunction;

/** The texts of one class of queries, and their answers once the pass has ended. */
interface Family {
  int variants();

  String text(int variant);

  String answer(int variant);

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
