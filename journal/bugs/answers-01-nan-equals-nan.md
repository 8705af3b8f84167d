# answers/01: `=` between two paths held where both had a NaN

**Found by** a model testing answers against Saxon and Python.

**Symptom.** `a/_/number(v) = b/_/number(v)` was true for "n/a" and "?".

**Cause.** NaN was left out of the sets only for an item that was a `Numeric` as it stood. `number(v)` of a child is a `Remote`.

**Fix.** The item is brought to its row first.

**Cost.** None.

**Tests.** `ExamplesTest`, in `composed.xml.xq`, and a rule in `composed.grammar`.
