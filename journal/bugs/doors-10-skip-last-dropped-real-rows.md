# doors/10 and libs2/09: `--skip-last` dropped real rows

**Found by** two testers. A table between tabs ended in `Total` and a row of empty cells. The advised `--skip-last 2` also cut the last real row. And advice that came from one file's totals cut a row from every other file.

**Cause.** The advice counted records, to which a line of tabs is a row. The reader that cuts counted lines, and took all white space for empty. A quoted cell with line ends was a third difference.

**Fix.** Both go by one rule: a line is empty if it has only white space other than the separator. The cutting reader comes before the separator is found, so it assumes one and is then told. If that could change what it has already passed on, the ingest asks for `--delimiter`.
The survey notes whether what is cut from each file begins with totals, and refuses files that differ in that.

**Not chosen.** Counting every line with a tab: a stray one after a comma-separated `Total` would then keep the totals in silence. Cutting after the separator is found: the footer would then sway the guesses about the heading.

**Cost.** The survey looks for line ends in quoted cells.

**Tests.** The first three of `TableDoubtsTest`.
