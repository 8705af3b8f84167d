# answers9/05, queries10/06, queries10/07: headings with a number in them

**Found** by models testing the rules for tables. `country,2023`, pandas' `region,1,2,3` and one column of `a;b` were refused, though 0.4.0 read them.

**Cause.** By the kinds of their cells alone, they are rows, or a title.

**Fix.** `CsvSample` weighs more signs: a first name that is a usual one, or is in small letters above capitals, and a recent year above numbers of other sizes.

Two guesses were wrong, as a model testing the queries showed. A usual word in any column let `1,User` pass for a heading, which lost a row (queries10/06). And refusing a first line whose word recurs below it refused lists of words (queries10/07). Both were taken back.

**Cost.** A file without a heading whose first row is `ida,2023`, above much smaller numbers, loses that row, as in 0.4.0. `species,0` is still refused: no rule can tell it from a row.

**Tests.** `CsvHeadingTest`.
