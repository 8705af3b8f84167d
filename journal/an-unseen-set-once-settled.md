# An unseen set, once settled

## The count

Nobody had tuned on set 11. With the code unchanged: `bench analysts --set 11 --size 150MB --workers 3 --phases settled`, seed 871206, once.
The four cores also ran a test suite, and task time is wall time, so the figures are high. All 36 answers were right.

**Ten of 23 keyed questions read no projection.** 22 want one.

| Why not | Questions |
|---|---|
| none was chosen, as they took 5 to 19 ms, under the least task time of 50 | `busiest-routes`, `causes-of-delay`, `taxi-time-by-hour`, `largest-fleets`, `most-flown-aircraft`, `named-rivers` |
| none had been built when the timing began | `stations-of-each-network` |
| it was built, and not read | `impaired-length-by-land-cover` |
| the build failed: `$r/upstream/_/impaired` copies a list whole, and this one holds the subtree | `where-impairment-begins` |
| it wants none: it counts distinct values within each row, and has no key | `best-recorded-unreviewed` |

The mean was 89 task ms a GB, and the geometric mean 66. The six joins took 12 to 97, against 50 to 920 on the source. Ten forms took over 100:

| Form | Task ms a GB | Read | CPU ms a GB, alone on the source |
|---|---|---|---|
| `rivers/load-above-gauges` | 305 | the source | 80 |
| `earthquakes/strongest-in-a-box` | 249 | the source | 88 |
| `earthquakes/best-recorded-unreviewed` | 220 | the source | 41 |
| `earthquakes/stations-with-bad-timing` | 210 | a projection | 68 |
| `earthquakes/stations-of-each-network` | 203 | the source | not timed |
| `earthquakes/disputed-magnitudes` | 158 | the source | 22 |
| `rivers/where-impairment-begins` | 155 | the source | 49 |
| `rivers/length-behind-dams` | 144 | the source | 34 |
| `flights/busiest-routes` | 123 | the source | 36 |
| `flights/most-flown-aircraft` | 102 | the source | 35 |

The last column is one thread's CPU time on 40 MB, in one process and with no exchange: the best run of 6 s, or of 13 s for the first two.
**After 6 s those two still took 194 and 269.** So the guess that these were slow scans was wrong. They are mostly cold code and a busy host.
Neither profile has one dear place. The largest is a top ten's ranks of single rows, at 23% of `strongest-in-a-box`.

## A projection that lost while it was cold

A second run was on a busier host. It was meant to have `leastTaskMillis=5`, as for a document ten times the size, but `up` doesn't hand `SPINECUT_JAVA_OPTS` to its nodes, so it may have had the default. Four questions then read the source though they wanted a projection that was listed, and a fifth read its own in two runs of eight.
One was `stations-with-bad-timing`, which the first run had at 210 on the projection and 382 on the source.

The [choice between them](choosing-projections.md#the-source-or-the-copy) compared the projection's least run, of two, with the source's latest. A form's second run still costs twice its settled time.
Only the route that is taken gets warmer, so a projection that lost once was never read again by that form, while the form was asked every hour.

| Option | Verdict |
|---|---|
| More than two runs before the source may win | A narrow window pays for the projection that often, however clear the case. Reasoned only |
| A trial of the projection in the background | No query waits for it, but it needs a second kind of trial. Not built |
| **Read the projection again after 4 runs on the source, then 8, up to 256, unless it was four times as dear** | Chosen. Where the source is the cheaper, 10 of the first 1,000 queries read the projection in place of 2 |

The second run was then repeated with this rule, and with 31 askings in place of 8. **It is no measure of the gain**, since the host's load differed and more askings warm everything.
20 of the 23 read a projection. `stations-with-bad-timing` and `concentration-a-year` did so every time, and three others 9 to 12 times.

## Not done

- A path through a JSON list that holds the row's subtree, such as a test of its direct replies. That build was not tried again after lists began to be copied in part.
- On `flights`, a guessed projection of 21 MB was built and then found no room in the budget.
