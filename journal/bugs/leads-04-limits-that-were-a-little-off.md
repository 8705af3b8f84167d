# leads/04: four limits that were a little tighter than the manual says, and a refused sort

**Found by** models testing the answers, as leads.

| How it showed | Cause | Fix |
|---|---|---|
| `[position() > 100000]` on a sorted sequence was `UNSUPPORTED` | the first position kept was compared with the limit, and not the last one skipped | compare the last one skipped |
| A node's `string-join` stopped one separator short of 262,144 characters | each item is gathered with the separator before it | the set has that many to spare, if the separator is a literal or a parameter |
| A character beyond U+FFFF counted twice toward the limits of sets and listings | Java's `length` | count code points |
| `[last() - 99999]` was `RESULT_TOO_LARGE` on rows that `[100000]` took | the digits of the hidden rank that reverses ties were counted | keys that are numbers of up to 19 digits don't count |
| `sort((3, -1, 2))`, or of Booleans, was `UNSUPPORTED` | `-1` and `true()` aren't literals in the syntax tree | `Flwors.isLiteral` takes them, casts of literals, and nested lists |

**Cost.** A listing of characters beyond U+FFFF may take twice the memory that it did.

**Tests.** `StatedLimitsTest`, and `composed.xml.xq` in `ExamplesTest`.
