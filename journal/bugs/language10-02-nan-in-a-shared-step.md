# language10/02: NaN in a shared step is taken for a long JSON number (open)

**Found by** a model testing the fixes to queries.

**Symptom.** On XML, `for $p in //p return data($p/../p/(@label, number(@v))[1])` fails with `NOT_A_NUMBER` if one number is NaN. Without `data()` it is answered.

**Cause,** by reading: `Borrowed.withJsonNumbers` carries NaN as the text of a JSON number.

**Fix.** None has been tried. A test that is expected to fail names this ID.
