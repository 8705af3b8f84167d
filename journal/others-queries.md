# Listing and ending other users' queries

## The problem

An admin could neither see nor stop a query that filled the cluster, and a revoked token's queries ran on for up to an hour. A query runs on any coordinator, on several at once after a fault, or on none until its client comes back.

## Options

None was timed. They differ in what they can miss.

| Option | Verdict |
|---|---|
| Ask every coordinator what it runs, and tell each to stop | Not built. One that is cut off or paused is missed, and later records an answer |
| Each coordinator watches its copy of the tokens | Not built. It stops the work sooner, but a query that nobody runs just then is adopted later, as if nothing had happened |
| List each user's history in turn | Kept for `--user` only. For all, it is an entry of the log for each of 250 users, and a long query drops out behind its user's next 50 |
| **The ledger records the token, and has two indexes: running queries by token, and recent ones by order** | Chosen |

A revocation cancels its queries in the same entry of the log, so none can be answered after it. A pin under a revoked token is refused there too: a coordinator hears of a revocation up to 200 ms late, and pins a query up to a second after it checked the token.

A short query, which is answered with its pin, costs one more small record and no more entries. It never enters the index of running queries.

The price is that the work stops only at the next renewal of the query's lease: a second on a quiet coordinator, and 15 s on one that runs 15 queries or more. A user's own cancel through another coordinator has always had that delay.

A query whose attempt failed retryably stays running in the ledger for a week, which made the history say "running" for queries that had plainly ended. Ending it would break the retry. So a list now carries what is left of the lease, and one that hasn't been renewed for 30 s is shown as unattended.
