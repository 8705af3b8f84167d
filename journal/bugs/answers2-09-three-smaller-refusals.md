# answers2/09: three refusals that the manual doesn't list

**Found by** a model testing the answers.

| How it showed | Cause | Fix |
|---|---|---|
| `$100` or `$10` in a replacement was `BAD_PATTERN` | no digit could follow a group's | the number takes digits while it names a group, as in XPath |
| `tokenize(@w) = $p` with 300 to 1,000 words was `QUERY_TOO_COMPLEX` | a search for each word | past 100, each part is looked up in a set |
| sorting `//r/(../name())` was `UNSUPPORTED` | each tuple stood on the parent's row, which several share | the value is fetched to the row that asks for it |

**Cost.** A list of 101 to 300 words now takes a row for each part.

**Tests.** `composed.xml.xq` in `ExamplesTest`, and `StatedLimitsTest.wordsThatAreLookedUpInAList`.
