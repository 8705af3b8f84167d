# files/01: `string-length` counted bytes in a column of dates that end outside ASCII

**Found by** a model testing real files.

**Symptom.** `2024-01-05 г.` measured 14, unless its tile had a value of another form.

**Cause.** Dates of one form are stored as numbers, with up to six bytes of suffix. Their length was the form's length in bytes, whichever was asked
for.

**Fix.** The form counts its suffix's code points, which mends stored versions too. `maySpell` folds case by one bit, and was a suspect, but that only
lets more tiles through; a case for it passed before the fix.

**Cost.** None.

**Tests.** `ExamplesTest`, in `suffixes.jsonl.xq`. On the last release three of the four cases fail.
