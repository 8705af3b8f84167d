# leads-lower/01: a pattern on a long parameter ran while the query was planned, and heard no cancel

**Found by** a model reading the compiler.

**How it showed.** `matches($text, '…')` was answered in the request's thread, before the query had an ID or a deadline, and again for the document's plan and on each worker.
`contains($a, $b)` there used the platform's search, which is quadratic.

**Fix.** Planning tries patterns on at most 4,096 characters in all. Past that, the test runs on the document node, in one task, which can be cancelled. `contains` uses the engine's linear search.
`replace` and `tokenize` of a parameter alone run on the coordinator, where patterns now hear that an attempt with an ID has been stopped.

**Cost.** A pass for such a `matches`.

**Tests.** `LongLiteralsTest`. The coordinator's part has none.
