# `nest` and `--into`: slow workers, a lapsed lease, and record10/01

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| a known issue, under known/8 | A round waited for its slowest worker, up to five minutes | Only a failure moved a task | `HedgedRound` tries a task again elsewhere after four times the round's mean, and at least 2 s. One result counts |
| a model reading the code | A request that was refused a place for ten minutes got `UPLOAD_CLOSED` | Only running work renewed the lease from `/begin` | Each request that names the upload does |
| a model testing the core (record10/01) | A coordinator that woke from a minute's pause ended another's sound run with `NO_SUCH_VERSION` | Its hold had lapsed, a retention had freed the source, and any final error refused the upload | A final error is retryable if the sources are gone by then |

**Cost.** Up to a quarter more tasks at once. A loser isn't cancelled, and its worker is avoided for 30 s. Sealing isn't hedged, as in any ingest.

**Tests.** `AssemblyTest`, in simulated time.
