# console/02: a text with a typo was lost on choosing from the history

**Found by** a model testing the console.

**Cause.** Pressing Run marked the text as run, and so as safe in the history. But a query that is refused, or that never reaches a coordinator, isn't in the history.

**Fix.** A text stays a draft until the cluster has shown it under its ID.

**Cost.** None.

**Test.** "choosing from the history keeps a text that was refused".
