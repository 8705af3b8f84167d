# Failed queries, refusals and exports counted as cheap

**Found by** a model reading admission after `check overload` had failed.

**Cause.** Admission learned a query's cost from its task time, however it ended. A refusal on an unknown document counted as 1 ms, and so did every export.
One cheap answer priced all of a user's unread refusals, even when his next query was costly. So members of a crowd passed for quiet, and took those places.

**Fix.** A failure counts as having asked for its predicted time, and can only raise the prediction. A refusal of unknown cost is priced later, by the user's other queries and his next one.
A query without an ID is charged its task time, and can be evicted.

**Cost.** Under overload, a user's mistyped query makes him less quiet, and an export by path can get 429 after it has begun to search.

**Test.** `FailedQueryCostTest`. The charge and the eviction of exports have no test.
