package io.spinecut.query.lower.value;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.StringForms;

/**
 * What is known of some nodes' strings before the query runs.
 *
 * @param forms those that the census shows of the JSON strings
 * @param areVersions whether a step to them has a name for {@link VersionNumbers}
 */
record StringFacts(StringForms forms, boolean areVersions) {
  static final StringFacts NONE = of(StringForms.NONE);
  static final StringFacts ANY = of(StringForms.ANY);

  static StringFacts of(StringForms forms) {
    return new StringFacts(forms, false);
  }

  /** Of the strings among some atoms. */
  static StringFacts among(Value atoms) {
    return ItemTypes.untyped(atoms)
        .map(Atom.Textual::types)
        .map(it ->
            it.mayBe(JsonType.STRING)
                ? it.strings()
                : new StringFacts(StringForms.NONE, it.strings().areVersions))
        .reduce(NONE, StringFacts::or);
  }

  StringFacts or(StringFacts other) {
    return new StringFacts(forms.or(other.forms), areVersions || other.areVersions);
  }
}
