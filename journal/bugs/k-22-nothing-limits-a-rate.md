# k/22: nothing limits a rate (open)

**Found by** a model reading the security page.

**Tried.** One caller kept 900 requests at a time on one coordinator for 8 s, while another user sent it trivial queries. The nodes were cold, and shared five cores with the load. One run each:

| The flood | Replies | The other user's median and longest wait, s |
|---|---|---|
| the list of documents | 8,605 | 0.93, 1.9 |
| the history of queries | 15,454 | 0.59, 1.3 |
| one answer | 14,112 | 0.07, 0.2 |
| the status | 21,307 | 0.34, 0.6 |
| `explain` of a join | 1,083 | 0.47, 2.1 |
| a wrong token | 110,820 | 0.01, 0.1 |

Every request had a reply, and every query its answer. So such a flood slows others, but shut nobody out.

**Why it stays.** No limit was built. It would be a new feature, and any default would refuse programs that work today. `SecurityLimitsTest` shows it, and the page on security lists it.
