# The console and the Python client

No options were timed here. These were choices of design, and what testing then changed.

## The console has no framework and no build

`mvn verify` and the release must need only Java, so a bundler would have meant committing its output or
making Node a build dependency. The console is three pages, so it is plain modules typed in JSDoc. The
price is an editor that is a text area over a painted copy, with no completion.

Keeping document text out of markup by convention would hold until the first careless edit. The page
declares Trusted Types with no policy, so in Chromium any string assigned to `innerHTML` throws. A test
checks both the rendering of hostile names, values, queries and errors, and that refusal.

## A straggler can't be found by time alone

A worker that takes over tasks ends when the superstep does, and so does the frozen worker that it
replaces. With one of four workers frozen, all four bars had about the same length. So a worker is
blamed when fewer of its results were used than it was given tasks in a superstep with hedges, and the
time rule applies only to workers that helped nobody.

## Mixed columns lost their numbers

The API typed a column by the rows of one page, and sent every atom as a string. In a column with both
numbers and strings, a client couldn't tell 7 from "7", and the type of a cell depended on the page size.
Guessing from the text would turn the string "007" into a number. A type on every cell would grow every
reply, so `cellTypes` is sent only when a column is mixed.

## Python tells a frozen coordinator from a busy one by probing

A socket timeout must be longer than the slowest honest reply, such as the commit of a large ingest, and
so would leave a query waiting as long on a frozen coordinator. A thread probes `/health` while a request
is outstanding and breaks the connection when a probe fails. Unlike the Java client it doesn't race a
second coordinator, so leaving a frozen one takes about 4 s by its settings, against 0.6 s.

## Lint tools come from Debian

Ruff from conda-forge was used first. It needs micromamba, which a contributor may not have, so
`.ci/run` uses Debian's Black, Flake8, mypy, ShellCheck and shfmt. Debian's older mypy found one
inference that the newer one had accepted.

## IDs

Both first made purely random IDs, which passed every test and would all have been refused once a catalog
was restored from a backup. They now make UUIDs of version 7, as the Java client does.
