# Arrays that were read as JSON Lines summed to 0

**Found by** a model that compared the product with public bug reports. Paged APIs are often saved as one array after another.

**How it showed.** On `[{"n":1},{"n":2}][{"n":4}]`, `sum(/json/_/n)` gave 0.

**Cause.** The check for a step that passes over an array started only from named members. Items were left out, because `//_/n` does reach the inner ones.

**Fix.** `ArrayUses` now counts the steps `_` that a path ends in. A named step from items of one level is checked like one from a member.
A search, a union of levels and a function that recurses through `_` have no one level, and are left alone.

A flag would not do in place of the count: `/json/_/_/n`, the rewrite itself, has to be refused in turn on arrays that are three deep.

**Cost.** None where the census shows that no item is an array.

**Test.** The rows for `pages.jsonl` in `values.tsv`; `ArrayChecksTest`.
