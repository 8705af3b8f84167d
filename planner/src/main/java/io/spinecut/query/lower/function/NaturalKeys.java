package io.spinecut.query.lower.function;

import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Coercions;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.DerivedTexts;
import io.spinecut.query.lower.value.Text;
import io.spinecut.tree.Slice;
import java.util.List;
import java.util.regex.Pattern;

/**
 * {@code natural-key}: a string that sorts as a text does if each run of digits counts as a number.
 * Each run loses its leading zeros and gets its length before it, so 3.9 and 3.10 give 13.19 and
 * 13.210.
 */
final class NaturalKeys {
  private static final String NAME = "natural-key";
  private static final Pattern DIGITS = Pattern.compile("0*([0-9]++)");

  private static final TextChange KEY =
      text -> {
        Slice key =
            Slice.of(
                DIGITS.matcher(text.toString()).replaceAll(run -> length(run.group(1)) + "$1"));
        text.set(key.bytes(), key.start(), key.end());
      };

  private NaturalKeys() {}

  static void register(Library library) {
    library.addOfAtoms(NAME, 1, 1, NaturalKeys::key);
  }

  /** One digit, after a 9 for each nine. */
  private static String length(String digits) {
    return "9".repeat(digits.length() / 9) + digits.length() % 9;
  }

  /** A missing value has no key, so it is neither before nor after a bound. */
  private static Atom key(Context context, List<Atom> atoms) {
    if (!(atoms.getFirst() instanceof Textual given)) {
      throw Refusal.type(
          NAME + " takes a string or a node, since the number 3.10 is 3.1: write it as '3.10'");
    }
    Textual value = given.untyped() ? Coercions.filled(context, given) : given;
    Text key =
        value.text().constant() != null
            ? DerivedTexts.map(context, NAME, value.text(), KEY)
            : DerivedTexts.mapRows(context.where(value.present()), NAME, value.text(), 2, KEY);
    return Textual.of(key).where(value.present());
  }
}
