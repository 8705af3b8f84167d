# Choosing where a slice ends

**The problem.** The manifest lists the labels at the top of any piece, and the planner leaves out a pass if no field's name is among them.
A slice ended at the first legal cut after its size. On a chain that is among some level's fields, which then form the slice's balanced
middle: a piece of leaves. One such piece in a document is enough to cost every query on those fields a pass.

**The rule.** Among the cuts in a window, take those of least depth that lie inside no value. If they are nearer the window's end the
document ascends, and the first is taken, which follows a close. Otherwise the last is taken, which precedes an open that stays open. Either
way a level's leaves stay with their parent's tag. The rule looks at nothing but the window.

| Option | Verdict |
|---|---|
| Teach each skimmer the rule | Not built: twice the code. Asking the skimmer for the next cut again and again serves both formats |
| Tell ascent from descent by the depth at the slice's start | Dropped before it was built. An uploader that starts in mid-file has no such depth, and must choose the same cut as its neighbour |
| A window after the nominal cut | Slices would outgrow their memory, and a range would have to be sent further |
| **The last sixteenth before it**, at most 256 to 4,096 cuts | Chosen. Slices are up to 6% smaller |

**Ranges.** I first thought of whole streams only. But the client always sends the first MiB as a range of its own, so every upload has
a seam, and one bad cut spoils the list. At a seam both sides now choose among the same bytes, from 16 to 256 KiB after the offset.
The first 16 KiB are left out because a guess doesn't always find the very first cut, and two windows that start at different cuts could
choose differently. An overlap would have the later range sent again, while a gap costs only a small request. So a guess that comes later than 16 KiB
passes the whole window, and a range stops exactly where a saved one starts if that lies within it.

## Measured

24 MB of each schema in slices of 1 MiB, which is the smallest size and so the dearest. The time is the splitter's CPU, the best of 25 runs on a
loaded machine. The document node and whitespace are roots too.

| Schema | Roots before | Roots after | ms a GB, before | After |
|---|---|---|---|---|
| commits | `parent`, `files`, `sha`, `author`, `date`, `message`, `ci`, `coverage` | `parent` | 351 | 281 |
| clades | `clade`, `confidence` | `clade` | 272 | 384 |
| threads, comments, entities | `_` | `_` | 211 to 289 | 248 to 326 |
| map, posts, wiki | their records | their records | 237 to 339 | 276 to 476 |

Flat records gain nothing: a cut inside a record makes a pair whose root is the record. Looking costs up to about 0.1 s a GB at this size, and a
quarter of that by count at 16 MiB.

**Not solved.** A side branch with more cuts than the window hides the spine. Sources denser than a node in four bytes, slices under 4 KiB and DTDs with large
entities are cut as before. Whitespace between tags can still be a root.
