# Java's `queryInto` passed over its limit

**Found by** a tester. A "top two" with `withLimit(2)` was stored with every row, and no error. The command line refuses the same.

**Cause.** A `QueryRequest` serves several calls, and only the command checked what this one can't honour. `exportSubtrees` likewise sent an `asOf`, and got "unknown field".

**Fix.** Both throw before they send anything, and say what to write. Python's calls have no such arguments.

**Test.** `UnusedOptionsTest`.
