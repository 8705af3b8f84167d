# functions/01: `random()` repeated its numbers

**Found** by a model testing queries.

**Seen.** `collection('*')/r/a/random()` gave every document the same numbers. Two calls of a function that samples half of its argument kept the same half, so one inside the other kept a half, not a quarter.

**Cause.** A number followed only from the element's position within its document, and from where `random()` is written.

**Fix.** A position is offset by a hash of its document's name, and `RandomCallers` gives each function that draws a hidden parameter, a number for the calls that led to it.
The document that a query is sent to and its first such call keep 0.4.0's numbers. Versions of one name share theirs, so a sample survives an append at the root.

**Not taken.** With the document's index as the offset, a sample would change when the collection grows. A copy of the function for each call could grow exponentially.

**Left.** A document has other numbers in a query that is sent to another. The recursive calls inside one recursion count as one caller, since a fold has one result for each node.

**Cost.** One look-up in an array for each number. It wasn't timed.

**Tests.** `loops.xml.xq`, an example in `SeveralDocumentsTest`, and `loops.grammar`.
