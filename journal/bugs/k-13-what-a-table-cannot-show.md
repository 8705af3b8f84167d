# k/13: what a table can't show

**Found** by a model that listed what the manual had left open. [Most of it is fixed](user-02-first-lines-that-are-no-heading.md).

| What is left | Why no fix is possible |
|---|---|
| A first file of nothing but words, with no heading, loses its first row | `ida,Bern` above `max,Oslo` has the same form as `who,town`. To refuse one is to refuse every table of words |
| Totals under an unknown label are a row | `x,5`, `y,7`, `both,12` is also a table whose third row has 12. Small counts meet that sum by chance, and a refusal would have no remedy but to change the data |

**No bug.** The JSON string `"true"` is unequal to `true()` because JSON values keep their types, as the data model says. In CSV, `true` is a Boolean.

**Tests.** `CsvHeadingTest.aFirstRowOfWordsIsNotTakenForTheHeading` and `totalsAreNoRowUnderAnyLabel`, which are expected to fail.

**In 0.6.0.** Both are the documented rule, and `--no-header` and `--skip-last` settle them ([column types](../column-types.md)). The two tests gave way to `aFirstLineOfNothingButWordsIsTheHeading`, `totalsUnderAnUnknownLabelAreARow` and cases of `TableOptionsTest`.
