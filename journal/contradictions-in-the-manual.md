# Contradictions in the manual

A model that listed the promises of 0.4.0 found 25 places where two pages disagreed. Most came from a feature that changed one page and not its neighbour.

| No. | Subject | What the system does |
|---|---|---|
| 1, 3, 24 | permissions, connections, cancelled IDs | Tokens can be limited to documents, connections are bounded, and a cancelled ID stays so. The older sentences were corrected |
| 4 | open uploads | Drafts in an older format of chunks count as never sent, so only uploads from before 0.4.0 start again |
| 5, 6 | supersteps and pairs | The first plan is fixed by the query, but the data can call for a second. Keys with several values list their pairs |
| 7 | `MISLEADING_PATH` | The checks on arrays run with the query, and the others before it |
| 9, 10 | a container's text; the default format | It is the JSON text. A local file of lines of objects is JSON Lines |
| 11 | depth and a second key | 34 was the figure before that case was fixed |
| 14, 15, 25 | copies and racks | Storing after two losses takes five worker machines. A result may have fewer copies if too few are left. The API's limits on names are below those of the formats |
| 16 | `forget` | The system was wrong: upgrade/06 |
| 17 | a cold task | It lends its thread, but only to a query whose data is in memory |
| 18, 22, 23 | room, which error, `number()` | Two to three times the size. The engine's error is fixed, and the evaluator's may differ. Infinities are errors |
| 19, 20 | pages and downloads | Both pages were right. Stored rows last, and rows that were never stored end with their version or release |
| 2, 8, 12, 13, 21 | totals, guards, nodes that die, errors, compaction | The promise stands, and the system broke it: k/20, a join's conditions, known/2, known/4 and overload, and appends. The README lists those that are open |
