# doors/11: decimal commas were taken for separators

**Found by** a tester. `1,5;6,3` with `--no-header --decimal ,` became three columns. The same tester saw lists in cells win over the real separator, and `192.168.100.101` become a number under `--decimal ,`. Another stored a title beside a date as the heading.

**Cause.** Between two separators that fit, the one with more columns won. That is sound for names, which seldom hold a separator, but not for rows. The guess never saw the options.

**Fix.** A given decimal mark that stands only in amounts is no separator. Otherwise, without a heading, two that fit stop the ingest. So do a lone `1,5` under `--decimal ,`, and there a column of addresses or of versions with points. A first line with a date or a number, above words that stand above data, may be a title.

**Cost.** Some files that were read rightly by luck now need `--delimiter`, `--type` or `--header`.

**Tests.** The last four of `TableDoubtsTest`.
