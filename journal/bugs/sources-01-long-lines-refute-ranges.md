# Ranges that began in a long line were sent again, one after another

**Seen.** Nine uploaders took 9 minutes over 21 GB of deep JSON Lines, and 2.5 over other documents of that size ([the run](../the-main-number-unseen.md)). One filled gaps while eight waited.

**Cause.** In the first 620 MB of that document, 52% of the bytes are in lines of over 1 MiB, and the longest has 122 MB.

1. A range that starts in such a line guesses its place rightly, but not its depth. It then took the line's end for a place inside brackets, and the next line for a syntax error.
   That slice was refuted, as it should be, but only once everything before it was proven. So the rest of each such range went serially.
2. A client took a stretch that ends in an error to cover the rest of the source. So any later range that had yet to start, or to resume, sent nothing.

Our guess, that no boundary could be guessed in a long line, was wrong.

**Fix.** While a splitter doesn't know its depth, it looks ahead for a line feed between two records, and counts back from there (`Splitter.learnDepth`). `SliceChain` checks that depth like any other.
An unproven error now ends only its own range. `DifferentialTest.aGuessInsideALongRecordHoldsPastItsEnd` fails without the first change.

Six uploaders of two connections each stored those 620 MB in 15.4, 15.6 and 13.5 s, on 3 shared cores. At a5670f57 they took 85.9, 36.8 and 41.6 s, but on colder nodes and beside a build, so the ratio means little. The 21 GB run wasn't repeated.

**Left.** Long records with no line feed between them, or with a comma, are still refuted at their ends.
