# language10/02: NaN in a shared step was taken for a long JSON number

**Found by** a model testing the fixes to queries.

**How it showed.** On XML, `for $p in //p return data($p/../p/(@label, number(@v))[1])` failed with `NOT_A_NUMBER` if one number was NaN.

**Cause.** Numbers travel among strings as the spellings of JSON numbers, and `NaN` is none.

**Fix.** `Borrowed.valuesOfAnyType` turns that spelling back into NaN.

**Cost.** One comparison for each listed value.

**Tests.** `OpenRefusalsTest.soIsOneWhoseDefaultIsNaN`, and `with-default` in `loops.grammar`.
