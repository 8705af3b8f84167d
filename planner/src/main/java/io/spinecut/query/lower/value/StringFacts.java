package io.spinecut.query.lower.value;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.StringForms;
import java.util.List;

/**
 * What the census shows of some JSON strings.
 *
 * @param areCodes whether all are from {@link CodeColumns}
 * @param mayBeAmounts whether some are from such a column that has plain numbers
 * @param areNumberings whether all are from {@link Numberings}
 * @param mayBeNumberings whether some may be, as by a wildcard
 */
record StringFacts(
    StringForms forms,
    boolean areCodes,
    boolean mayBeAmounts,
    boolean areNumberings,
    boolean mayBeNumberings) {
  static final StringFacts NONE = of(StringForms.NONE);
  static final StringFacts ANY = of(StringForms.ANY);

  static StringFacts of(StringForms forms) {
    return new StringFacts(forms, false, false, false, false);
  }

  /** Of the strings among some atoms. */
  static StringFacts among(Value atoms) {
    List<JsonTypes> types = ItemTypes.untyped(atoms).map(Atom.Textual::types).toList();
    StringFacts facts =
        types.stream()
            .filter(it -> it.mayBe(JsonType.STRING))
            .map(JsonTypes::strings)
            .reduce(StringFacts::or)
            .orElse(NONE);
    return types.stream().anyMatch(it -> it.mayBe(JsonType.NUMBER) && !it.strings().areCodes)
        ? facts.or(NONE)
        : facts;
  }

  StringFacts or(StringFacts other) {
    return new StringFacts(
        forms.or(other.forms),
        areCodes && other.areCodes,
        mayBeAmounts || other.mayBeAmounts,
        (areNumberings || other.areNumberings) && fitNumberings() && other.fitNumberings(),
        mayBeNumberings || other.mayBeNumberings);
  }

  /**
   * Nothing is known of a string that the query gives, such as a default. Plain numbers fit too.
   */
  private boolean fitNumberings() {
    return areNumberings || equals(ANY) || equals(NONE);
  }
}
