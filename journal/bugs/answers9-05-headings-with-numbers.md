# answers9/05, queries10/06, queries10/07: headings with a number in them

**Found** by models testing the rules for tables. `country,2023`, pandas' `region,1,2,3` and one column of `a;b` were refused, though 0.4.0 read them.

**Cause.** By the kinds of their cells alone, they are rows, or a title.

**Fix.** `CsvSample` weighs more signs: a first name that is a usual one, or is in small letters above capitals, and a series of years.

Two guesses were wrong, as a model testing the queries showed. A usual word in any column let `1,User` pass for a heading, which lost a row (queries10/06). And refusing a first line whose word recurs below it refused lists of words (queries10/07). Both were taken back.

A third guess took a recent year above numbers of other sizes for a heading, and so lost the row `ida,2023`. It was taken back too.

**The rule.** A first row must never be lost, and a refusal has a remedy. So a line that could well be a row is refused.

**Why no fix is possible for the rest.** `species,0` above `setosa,50` has the same form as the row `setosa,0` above `virginica,50`, and `Fruit,2023` as `Ida,2023`. Only the meaning of a word tells them apart, so whatever reads one loses the other's row.

The data model decides between the two: a first row of data is never taken for the heading, and where that can't be told, the ingest is refused with a remedy.

**Cost.** Such headings need `sep=,` above them, which 0.4.0 didn't. Two cases of the test, `Fruit,2023` and `Crop,2023`, moved from the read to the refused.

**Tests.** `CsvHeadingTest`, of which `aHeadingThatCouldBeARowIsRead` is expected to fail.

**In 0.6.0.** The refusal names `--header` and `--no-header`, so the file needs no edit. `TableOptionsTest.aStopNamesTheOptionThatSettlesIt` replaces the test that was expected to fail.
