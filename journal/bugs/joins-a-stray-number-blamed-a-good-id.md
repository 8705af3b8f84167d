# A join that met one number among text ids blamed a good id

**How it showed.** One `parent_id` of a dump is 362, and the others are like `t1_a1`. A join with `name` failed with "a value has to be a number here, unless number() makes it NaN; found 't1_a1'". That rewrite gives no pairs at all.

**Cause.** Beside a JSON number every value has to be one, so the first word was at fault. The advice was that for a comparison with a literal.

| Option | Verdict |
|---|---|
| Always blame the number | The mirror image: one `"none"` among numeric ids would blame a good id |
| Blame the side that the census shows to be mixed | Both can be. And the node at fault would depend on how many names a document has |
| Count the types, and blame the rarer | A pass more, for a guess |
| Show both values, from one plan | Built, and taken out again: see below |
| Find the number by a second query, after the error | Chosen. The first plan stays as it is, and an answer can't depend on the cut |

**Fix.** The error begins with the first number of the other side, and says that either value may be the odd one. It advises `string()`, with a test that keeps nulls from pairing.
`StrayNumbers` turns each side into a path from the root, by putting variables' sources in their place. Only a query that has failed in this way pays for that second run.

**What failed.** A check got witnesses, which raised nothing but added their row to its message. One found the first number that meets a word, and all examples passed.
The random joins of `SeveralDocumentsTest` then found two messages that had the number under one cut and not under another, and a crash in `GroupTable` in a join of three. Neither was traced.
The wrong guess was that a witness finds a row exactly when its check does.

**Left.** The second query keeps only a step's predicates that have no variables, so its number may be in a row that a `where` leaves out. The message has no number if a side is no path, or the equality is inside a declared function.

**Test.** `StrayNumbersTest`.
