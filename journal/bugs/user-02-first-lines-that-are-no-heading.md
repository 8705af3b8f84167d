# user/02, k/13: a row or a title was taken for the heading

**Found** by a model testing with files as people save them.

**How it showed.** An appended part without a heading lost its first row, and its other rows got wrong keys. So did a first file. A title became the only column of a file with semicolons. `Pr(>|t|)` made `|` the separator.
Two columns named `amount` were summed together, a no-break space hid a name, a later file's `Amount` became another key, and a row of totals doubled each sum.

**Cause.** The first line alone decided everything, and only the sources of one command were compared.

**Fix.** `CsvSample` splits the first 20 rows by each separator, and takes the one that fits most. It refuses a first line that looks like the rows below it, or like a title. A line `sep=,` vouches for the next, so every such refusal has a remedy.
An append's heading is compared with the document's names. A repeated name gets `_2`. A row labelled as totals is a bad line if one of its cells is the sum of those above.

**What was guessed wrongly.** That a number in the first line shows a row: `land,2019,2020` and pandas' `,0,1` are headings. That the separator which gives most columns is right: `net, EUR;gross, EUR` above `1,5;2,5` has more commas.
The label alone doesn't show totals either, since Total is a company. A model testing the fix put that company at rank 3, which is the sum of 1 and 2 (answers9/03).

**Left.** A first file of nothing but words can't show that it has no heading. Totals aren't seen in a later part of a split file, or under another label. A row of empty cells is still a row, since a download has those for nulls.

**Cost.** Every cell is read once more, for the sums. That wasn't timed.

**Tests.** `CsvHeadingTest`, and `TablesTest.anAppendNeedsTheHeadingOfItsTable`.
