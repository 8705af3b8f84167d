# answers9/05, answers9/07, answers9/08, answers9/12, answers9/13: five finds in the new rules for tables

**Found by** a model testing the fixes of user/01 and user/02, which ran each case on 0.4.0 too.

| ID | Symptom | Cause | Outcome |
|---|---|---|---|
| 05 | The heading `country,2023` is refused, and so is one column whose cells all have `;` | It looks like a row of data, or like two columns | [Mostly fixed](answers9-05-headings-with-numbers.md) |
| 07 | `=` is refused on timestamps with summer and winter offsets | Their text and their instants can disagree | [Fixed](answers9-06-one-instant-was-two-keys.md) |
| 08 | `3,000` still sorted above `12,500` beside one `#DIV/0!` or `TBD` | Two lists of words for a missing value differed | Such words count as missing, and an amount beside plain numbers is refused whatever else is there |
| 12 | `nest` with the parents `root`, `1.0` and `2.0` stored a flat list | The word made the parents codes, and `1.0` as written isn't `1` | Refused, with the advice to give `number` or `string` for both. 0.4.0 nested it, so that is a cost |
| 13 | `--append --under` took `Amount` beside `amount`, and a sum left those rows out | It skipped the check of the heading | Checked there too: `TablesTest.anAppendBelowTheRootSpellsItsNamesAlikeToo` |
