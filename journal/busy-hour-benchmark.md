# How the busy hour is measured

**Problem.** The headline is a p99 under faults, which a load driver can flatter in several ways.

| Way to flatter it | What the driver does |
|---|---|
| A closed loop slows its arrivals when the cluster stalls | Arrivals are drawn beforehand, and a wait counts from the planned time |
| One shared client learns of a paused coordinator once, for everybody | 250 clients, each of which must find out for itself |
| At 4 queries a second, a fault can fall between queries | Six more arrive within 0.1 s of it, one of them just before |
| The checker competes with the cluster, or is skipped for speed | Answers to hundreds of variants of each query come from one sequential pass, before the clock starts |
| The popular document is the easy one | The most popular is the largest, and a caterpillar |
| A throttled re-ingest | It runs flat out |

A flat-out re-ingest that kept every version would fill the disk, so only its first round makes a new
version of a queried document. Later rounds go to a spare name and are removed.

**What it doesn't show.** Each version of the re-ingested document has the same content, so mixing
versions would go unseen here; that is the history checker's job. All clients share one token, so
fairness among users isn't exercised. On one host the driver, with its generator, shares the cores.
