# Four more kinds of JSON string misled

**Seen,** by a model that tested the first rule as a user.

| Values | Went wrong | Now |
|---|---|---|
| `…:00.5Z` and `…:00Z` | the later one sorted first, since `Z` comes after the point | they are ordered by their clocks, in sorts and between nodes |
| `12/31/2019`, `2024/1/5` | sorted as text | refused, with arithmetic on the parts |
| `"9"`, `"10"` and one `"N/A"` | not all spelled numbers, so they sorted as text | a placeholder is a kind of its own, which spares nothing |
| `True`, `TRUE` from CSV | `ok = true()` counted 0 | refused |

**Why timestamps aren't refused.** Java and Go drop the zeros that end their decimals, so most logs would be. The key is the text without its zone and last zeros, which is a
shorter view of the same bytes. But a changed key loses the synopses that let "the latest ten" skip tiles. So the census now notes each timestamp's *layout*, and a name with one layout keeps its plan.
The forms also travel with a value's JSON types. Before, a group's key had forgotten them, and every `order by $k` surveyed all groups.

One row's own distinct values come only in text order. Sorting those is refused if two of one minute differ in layout.

**Beyond INTERFACE.md.** It refuses quoted numbers only where *all* spell numbers, and has no string equal a Boolean. Both refusals follow its first rule instead. The lower-case string `"true"` stays unequal, as it says.

**Test.** `clocks.jsonl.xq`, and three more palettes in `strings.grammar`.
