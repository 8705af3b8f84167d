# k/14: `nest` gave a row the key `children` twice

**Found** by a model that listed what the manual had left open. A reader of the export keeps only one of the two, so a count of children was lost.

**Cause.** The row's text is copied without being read.

**Fix.** A query first asks whether any row has the key, and `BAD_ROWS` then names `--children`. That costs one small query.

**No bug.** `7`, `7.0` and `"7"` are one id, since by the data model a string beside a number is the number that it spells. Two rows with those get `REPEATED_ID`, so none is merged or lost. What was wrong there was [codes in CSV](user-01-ids-in-csv-became-numbers.md).

**Test.** `test_a_row_does_not_get_a_key_twice`.
