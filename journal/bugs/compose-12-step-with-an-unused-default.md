# compose/12: a step with a default that is never used kept repeats and the order of its left side

**Found by** a model reading the compiler, while it mended the other composed queries.

**Symptom.** `count(//p/(.., 0)[1])` counted a parent once for each child. No default is taken, so XPath has a set of nodes there.

**Cause.** Whether a path's result is a set was decided from the query's types. A step that may give both nodes and values was always a list.

**Fix.** `MixedSteps` asks at run time whether the step gave a value, and chooses between the set and the list. It is left out where each node gives
one of its own attributes or children, as in the common `//p/(w, 0)[1]`, which would pay a pass for it.

The first version chose again at each level of members, so after two groupings it dropped repeats within the inner groups only. The composed random
queries caught that. Now only the whole step chooses, and the grammar's rule for it keeps to one grouping, since two are still open.

**Still open.** In that form the children come in the order of their parents or members, which is not document order if those nest or are sorted;
counts and sums are right. And the list stays, with its repeats, where the step may give attributes of two names or goes through words or two
groupings. A union of such attributes needs the expanded view, which is chosen before types are known. There was no time to change that.

**Cost.** A pass, for steps that lead to shared nodes beside a default. Listing such a step for each of several nodes or groups can now be
`UNSUPPORTED`, and counting it `AMBIGUOUS_PATH`, as for the same path without the default. `!` in place of `/` gives the old list.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. `MixedStepsTest` has the open cases.
