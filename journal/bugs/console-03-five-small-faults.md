# console/03: five small faults of the console

**Found by** a model testing the console.

| Symptom | Cause | Fix | Test in `console.test.js` |
|---|---|---|---|
| `doc (` in a string hid a node's buttons | a pattern on the query's text | the reply says whether it read other documents | "a string that spells doc( …" |
| "Query it" pinned the version | the link always named one | it names only an older one | "the latest version is queried as the latest" |
| a leaf couldn't be read past 200 characters | cells are cut | a button asks for its whole text | "a long leaf can be read to its end" |
| Children and Ancestors read as one list | only screen readers had their names | each has a heading | none |
| "Go to row" was clipped | a narrow field | a wider one | none |

**Cost.** None.
