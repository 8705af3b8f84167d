# console/05: four things showed beside the wrong query, or not at all

**Found by** a model testing the console.

| How it showed | Cause | Fix |
|---|---|---|
| a slow Explain put its plan under a newer text | nothing tied a reply to the text that was sent | any change of the form voids plans on their way |
| an answer from the history showed without its parameters | the API didn't give them | an answered query has `abridgedParameters`, shown under the answer |
| a reload dropped a recorded error | every error took the ID out of the address | only errors that the history lacks do |
| a key's double space showed as one | `code` collapses white space | it doesn't |

**Cost.** An answer's reply reads its parameters once more. They may have 2 MB, so it has the first five values of each, cut at 60 characters.

**Tests.** One for each, in `console.test.js`.
