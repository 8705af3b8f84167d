# Dates with zones, and paths that a document's names show to be misread

Release 0efdcc4 gave wrong numbers with exit status 0: the year of `2024-01-01+02:00` was 2023, the average of 3e-20 and
5e-20 was 0, `sum(//mass)` missed `c:mass` of the same namespace, and `sum(_/2020)` added up the literal. Some came with a hint.
Hints vanished once a document had over 1,024 names, because they rested on the census.

## A zone in the far decimals

A date was a number, and numbers are carried by scans, extremes, groups, sets and picks. The options:

| Option | For | Against |
|---|---|---|
| A second column for the zone | instants stay narrow | every carrier has to move two columns in step, and `max` becomes an argmax |
| Keep the text, and parse at each use | prints as written | carrying texts costs far more than carrying numbers, and `max` is again an argmax |
| **A code in four decimals beyond the instant's own** | no carrier changes, and the order is still right | equality, sort keys and groups must strip it; a time outside UTC no longer fits a long |

Only the last was built. `Dates.comparable` strips the code. UTC has the code 0, a text that is only compared never gets
a code, and parts are computed straight from the text, so the common forms cost what they did.

CPU ms on 3 million attributes, one thread, best of six, on a busy machine:

| Query | Release | Now |
|---|---|---|
| `[@t >= xs:dateTime(…)]`, in UTC or without a zone | 337, 342 | 339, 334 |
| `[xs:dateTime(@t) >= …]`, in UTC | 343 | 346 |
| the same without a zone | 353 | 876 |
| `max(xs:dateTime(@t))` without a zone | 318 | 677 |
| `[year-from-dateTime(@t) = 2022]` | 441 | 508 |

The two slow rows are `BigDecimal`s of 23 digits. A stored date column with the zone beside it would cure them; that was left for the next
format. The price in meaning: of equal instants in different zones, the zone's code picks the one shown, and not document order. A
node's own set can't merge them, so listing one is an error, though counting it is right.

## Quotients

Eighteen places stay, so ordinary answers don't change. A quotient left with 15 digits or fewer is divided again to 15 significant
digits. `math:sqrt` had the same fault.

## Looking for names exactly

| Option | Why not |
|---|---|
| Ask the census | it lists 1,024 names, chosen by the cut, and no declarations |
| Record aliases at ingest | changes the manifest, and leaves stored versions wrong |
| Match both spellings | needs each node's bindings, which is a scan with unbounded state, before the query proper |
| Check each node that the step starts from | a pass more wherever the census is unsure |

So the census only rules a doubt out. If it can't, a sink (`Vocabulary`) joins the first pass and reads each tile's list of names,
and its declarations, which chunks have always kept for export. No row is read, no format changed, and old versions are covered. On 2 million JSON lines
with 5,000 keys, `count(/json/_/u/id)` took 38 ms before and 32 with the sink, which is noise, in the same two supersteps.

The verdict is about the whole document, so it can refuse a path that would have been right: two prefixes may share a namespace only
in another subtree. Each message therefore gives a rewrite for both readings. The sets are capped by size, and whether a union passes the cap
doesn't depend on its order; past it the answer is a refusal.

On XML the standard says what `[0]`, `a/1` and `@a < @b` mean, so those keep their answers and hints. On JSON the hints became refusals.
A name that occurs nowhere still gives 0 with a hint, since counting what is absent is a fair question.

## Found by reading the list of departures

- Declared types were dropped, so two parameters `as xs:integer` compared as strings. They now convert.
- `xs:integer('2.5')` truncated, and a date compared with a date and time as its midnight. Both are errors.
- `number('INF')` was NaN, and the error for `INF` recommends `number()`, which would have led back to the wrong count. It is an error too.
- `t >= 2024-01-01` was expected to fail by the rule for non-numbers. It doesn't when `t` holds epoch seconds, so it has a rule of its own.
