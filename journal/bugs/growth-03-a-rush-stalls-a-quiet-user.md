# growth/03: a rush stalls a quiet user (narrowed, open)

**How it showed.** 250 users asked 40 queries a second through five coordinators. A quiet user's query of 0.1 s took up to 28 s, and refusals took 4 to 19 s.

| Cause | Fix | Test |
|---|---|---|
| A coordinator saw no overload until it had a line, so five started 320 queries first | 16 users with a query that has run for a second are overload, while more keep coming | `AdmissionTest.aRushIsNoticedByItsBacklogOnTheWorkersAndAQuietUserLeadsEvenBefore` |
| A quiet user went first on the workers only under overload, and by only 2 s | He does once three users' queries are slow, and by 30 s | the same |
| One pause in its first tasks cost a light call its lead for good | [It is judged by its quickest turn](../giving-way-to-queries.md#the-order-of-calls) | `TaskQueueTest.aLightCallKeepsItsLeadThoughItMeetsPauses` |

One run with the first two fixes, on five cores that couldn't carry even the calm load of 4 queries a second: his worst wait was 7.3 s, against a calm median of 0.65 s. Refusals took 1.7 s at the median, and up to 8.9 s.

**Still open.** He was refused 24 times of 30. By our reading, one query a second is more work than the crowd's median user asks of a coordinator, so he doesn't count as quiet, and his query is over the 10 ms that count as cheap.
Queries that were let in before the overload was noticed are still refused late.
