# Parameters and whole subtrees

## The problem

A query has at most 16,384 characters, so a list of ids stopped at about 2,000. And a thread found by its id came back as its text run
together, or was refused. Only the chosen designs were built; the others below were dropped on paper.

## Parameters become literals in the parser

Literals decide a lot: positions, patterns, abridgements, how a JSON value compares. A variable bound in the compiler would have to
reach each of those places, and some look at the syntax. So the parser puts the literal in the variable's place. The price is that a
parameter's name can't be bound again, and that no plan is shared between values.

A list of over 1,000 values stays one node of the syntax, with a hash set. It goes through the comparison rules once, with one literal
of its type as a stand-in, so nulls, arrays and non-numbers behave as they do beside a short list. The test compares the two forms on 16 queries.

The values go into the ledger entry's options. Those were already part of an ID's fingerprint, and any coordinator can page or adopt the
query from them. A digest alone would be smaller, but then a `GET` on another coordinator couldn't. So the limit of 2 MB comes from the
catalog's 3 MiB command: 100,000 ids of 19 digits fit, and 100,000 UUIDs at first didn't. Compressing would make the fingerprint depend on the
compressor. So values that don't fit are written again with hexadecimal strings as their bytes, which is a rule of our own; those that fit keep their old bytes, and their IDs. A large list is also sent with every superstep, and written to the log again with each renewal of the lease.

## An export asks for positions, then walks

The query gives positions, and the ordinary walk passes over every part whose nodes come before the next one. A part is skipped together
with what fills its hole. Skipping only parts without a hole would be simpler, but a record is cut at nearly every chunk's edge, so that
would fetch every chunk. Ancestors are still read, because they hold the namespace declarations.

Positions first came in pages of 10,000, each a run of the query: 104,000 small elements a second. From a [stored result](stored-results.md) it is 590,000, and
half of that time is the walk. A client resumes by asking again and skipping what it has, under a checksum. An offset in the request would save only the transfer, since the walk has to write the bytes to count them.

## `serialize` records, then writes

Pieces of JSON or XML text don't join: a comma, a key or `/>` depends on the neighbour, which may be in another chunk. Summaries of text
would need a second copy of each writer's rules. A summary is instead a recording of opens, content and closes, and the export's writers play the
whole. That made `query` depend on `formats`. The recording is now in `tree`, and `formats` provides its player through `ServiceLoader`; passing it in would have touched every caller of the engine for one function. A recording past the limit collapses to one byte, so `serialize(/)` on a huge document
sends little before it fails.

It uses the expanded view, which is slow. It leaves out namespace declarations: those in scope would take a second scan, from above.
