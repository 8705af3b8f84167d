# Three small faults around purges

**Found by** testers, the first in a record of requests and the others by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A second copy of an append, in flight during a purge, got `SOURCE_CHANGED`: "from other bytes. That is stored". Neither was so | It was compared with the blanked record | Where every such refusal is made, a blank gives `UPLOAD_CLOSED`, and says that a purge has erased the version | `ErasedRepeatTest` |
| Python's `purge` failed beside appends | It took one ticket, which an append overtook | It takes another for up to a minute | `test_a_purge_takes_another_ticket…` |
| A purge would count a worker with a failing disk as clean | An inventory leaves out a folder that can't be synced | The inventory lists those apart, and the purge names the worker as pending | None |

They cost nothing.
