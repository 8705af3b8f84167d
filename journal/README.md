# The journal

Each entry records a design decision or a measured run: the problem, the options with their numbers, what failed, and our wrong guesses.
An entry describes the code of its day. [The manual](../README.md#documentation) describes the present.

[bugs/](bugs/) has a file for each bug, with its cause, its fix and its test.

## Start here

- [The job that we optimize for, and its target](main-job.md)
- [Why a chain is as parallel as a balanced tree](pairing-at-ingest.md)
- [One interface for every scan](one-homomorphism.md)
- [How records become columns](fields-as-columns.md)
- [How workers merge many groups](exchange.md)
- [Copies sorted by a key, which spare that exchange](first-projection.md)
- [A busy hour's waits against the hardware's limit](where-the-time-goes.md)
- [The busy hour of 0.6.0 on real machines](thirty-and-240-machines.md)
- [The release on 30 machines: a held-back set, a burst and failures](the-release-on-30-machines.md)
- [The final checks of 0.6.0, the failed ones too](the-final-checks-of-0.6.md)
- [How the promises are checked under faults](history-checker.md)

## The language

- [A day in a named zone](days-in-named-zones.md)
- [Corner rules of the language and the formats](rules-too-fine-for-the-manual.md)
- [Why XPath](xpath-as-the-language.md)
- [Which queries are refused, and why](what-is-refused.md)
- [What analysts write first](analysts-first-queries.md)
- [80 tasks of new users, counted again](tasks-of-new-users.md)
- [Limits that ordinary data met](limits-of-ordinary-data.md)
- [Users' recursive functions, run in parallel](folds.md)
- [Sums that don't depend on the cuts](exact-numbers.md)
- [Comparing values whose types only the document knows](typed-comparisons.md)
- [JSON values as keys and cells](typed-keys.md)
- [Strings that mean numbers or times](strings-that-mean-more.md)
- [Refusing paths that misread a JSON array](paths-and-arrays.md)
- [Dates with zones, and misread paths](dates-and-misread-names.md)
- [Durations, named zones and `deep-equal`](durations-zones-and-deep-equal.md)
- [Statistics, logarithms and formats of dates](everyday-functions.md)
- [Defaults for missing values](otherwise.md)
- [Loops inside a node or a group](loops-inside-a-group.md)
- [Rows for words and other parts of a value](rows-for-parts.md)
- [Running totals, ranks and sessions](running-totals.md)
- [Several documents in a query](several-documents.md)
- [Parameters, and whole subtrees](parameters-and-subtrees.md)

## Planning

- [A logical plan, rules, and plans kept by form](the-planner.md)
- [Translating a query only once](compiling-once.md)
- [Leaving out passes by a document's names](planning-by-labels.md)
- [Guessing boundaries, to read the data once](reading-once.md)
- [Look-ups in one pass](look-ups-in-one-pass.md)
- [Counting each node of a path once](counting-each-node-once.md)
- [Totals over any path, by an automaton](walking-any-path.md)
- [Positions on any path](positions-on-any-path.md)
- [A range of positions in one scan](windows.md)
- [Sets of values along an axis](sets-of-values.md)
- [Finding queries that are slower on deep documents](hunting-for-deep-shapes.md)
- [Explaining a run by its clauses](explaining-a-run.md)

## Scans

- [Tiles that fit a core's cache](tiles.md)
- [The first kernels](kernels.md)
- [Column kernels, or code generated for each query](generated-code.md)
- [Preorder, or a level order](row-order.md)
- [Scans of 64 rows at a time](scans-by-words.md)
- [Narrow integers, and tiles that a pass can skip](ints-and-caterpillars.md)
- [Boolean scans on child and sibling links](scans-on-links.md)
- [Scans that hop between paired links](scans-by-hops.md)
- [Skipping tiles by bounds on their sums](bounds-on-sums.md)
- [A view of only the roots, for flat records](only-the-roots.md)
- [Nested members, and the items of arrays](nested-members.md)
- [Moving a value to its record by a mask](picks-without-positions.md)
- [Comparisons with siblings and with other lists](comparisons-within-records.md)
- [A hole among records, which made scans dearer](a-hole-among-records.md)
- [The fixed cost of a tile](what-a-tile-costs.md)
- [The slowest 5% of a busy hour's forms](the-slow-tail.md)
- [The dearest scans of 0.6.0](the-dearest-scans.md)
- [A cutoff for top tens](a-cutoff-for-top-tens.md)
- [The first rows of an order, and quantiles](first-rows-and-quantiles.md)
- [Reading a page's cells last (rejected)](cells-of-a-page.md)
- [Scans shared between queries](shared-scans.md)
- [The shortcuts and thresholds of scans and of the chunk writer](rules-within-a-tile.md)

## Text

- [Comparing strings without decoding them](strings-as-planes.md)
- [Prose in a few bits a byte](storing-prose.md)
- [Searching without decoding, and the gram filter](searching-text.md)
- [The word index](the-word-index.md)
- [Patterns, and the text of nested elements](regular-expressions.md)
- [Strings, words and sets without an object for each](strings-without-objects.md)

## Groups and joins

- [Groups and top rows without objects](grouping.md)
- [A group's key in one machine word](keys-as-words.md)
- [From a column to a table of groups](keys-in-bulk.md)
- [Keys in blocks, and groups left unsorted](keys-in-blocks.md)
- [Parts of dates as keys](date-parts-as-keys.md)
- [Quantiles in two passes](quantiles-in-two-passes.md)
- [Computing columns only for a page's groups](late-columns.md)
- [Merging groups before they reach the coordinator](merging-on-workers.md)
- [Towards one shuffle of rows](one-shuffle.md)
- [The exchange's rows as columns](rows-as-columns.md)
- [What a shuffled key costs](what-a-shuffled-key-costs.md)
- [Where the heaviest groupings' time goes](the-heaviest-groupings.md)
- [Joins as one more step of a path](joins.md)
- [Making joins send less](what-a-join-sends.md)
- [The exact rules of the exchange](rules-of-the-exchange.md)

## Projections

- [Choosing them, and choosing between one and the source](choosing-projections.md)
- [The thresholds for choosing, reading and building](the-rules-for-projections.md)
- [Serving only what is declared safe](declared-safe-for-projections.md)
- [Which queries they serve](projections-served.md)
- [Serving nearly every grouping](groups-served.md)
- [Serving joins as steps between siblings](joins-under-one-key.md)
- [Copying only the columns that queries read](narrow-projections.md)
- [Copying only part of a list](pruned-columns.md)
- [Builds that write their rows once](cheap-builds.md)
- [Builds that end sooner, also beside queries](quick-builds.md)
- [Builds after a new version](builds-after-a-new-version.md)
- [The scans that read one](scans-of-projections.md)

## Scheduling and overload

- [One answer for each ID, without an owner](a-querys-life.md)
- [Hedging against slow and silent workers](hedging.md)
- [Late workers, and what a pass costs on many](late-workers.md)
- [The last worker of a pass](the-last-worker.md)
- [One view of which workers are bad](bad-workers.md)
- [Sharing the workers among users](sharing-workers.md)
- [Making an ingest give way to queries](giving-way.md)
- [Preemption, and background work that pauses](giving-way-to-queries.md)
- [Refusing work under overload](overload.md)
- [How many queries run under overload](places-under-overload.md)
- [Listing and ending other users' queries](others-queries.md)
- [Reusing answers](reuse.md)
- [The fixed cost of a call](fixed-costs.md)
- [A coordinator's time for each chunk](bundles.md)
- [What a query on a tiny document waits for](the-floor.md)
- [Shortening that wait](a-shorter-path.md)
- [What a query waits for outside its passes](outside-the-passes.md)
- [Where a worker's core goes](a-workers-core.md)
- [The exact rules of the scheduler](rules-of-the-scheduler.md)
- [Upgrading without a stop (removed)](upgrading-without-a-stop.md)

## The JVM and memory

- [Warming up a node](starting-warm.md)
- [Making the JIT cheaper](the-jit.md)
- [Why new workers stall queries](new-workers.md)
- [Queries on a cluster that has just started](asking-at-once.md)
- [Choosing the garbage collector](collectors.md)
- [Refusing a query before the heap runs out](running-out-of-heap.md)
- [One memory pool](one-memory-pool.md)

## Stored formats and reading

- [The first chunk format](chunk-format.md)
- [Chunk 4 and manifest 3](chunk-format-4.md)
- [The index of synopses](the-index.md)
- [Paths as columns](paths-as-columns.md)
- [A column for each key of a list of pairs](columns-by-key.md)
- [Timestamps in mixed zones](times-in-mixed-zones.md)
- [Ranges of values for each chunk](ranges-for-chunks.md)
- [Tying a part's checksum to its file](salting-parts.md)
- [Two sources that gave one file name](names-that-collided.md)
- [Choosing where a slice ends](choosing-cuts.md)
- [Sealing a chunk in its draft's file (removed)](sealing-in-place.md)
- [Reading only what a cold query needs](planning-reads.md)
- [Keeping hot columns in memory](keeping-hot-columns.md)
- [Converting older formats](converting-stored-versions.md)
- [One job that converts and compacts](converting-and-compacting.md)

## Ingest

- [Tokenizing in parallel, with the first error exact](parallel-tokenizing.md)
- [Runs as columns, and LZ4 for text](ingest-speed.md)
- [Ingest in bulk](ingest-in-bulk.md)
- [The cost of ingest, and the processor's cache](ingest-and-the-cache.md)
- [Uploads that resume](upload-protocol.md)
- [Spreading uploads over coordinators](uploads-that-spread.md)
- [Recognizing a source after its commit](the-same-source.md)
- [Sources that workers fetch](fetching-sources.md)
- [Tables, several files and bad lines](converting-sources.md)
- [JSON values that follow one another](json-values-in-a-row.md)
- [Dropping a separate type for CSV's mixed columns](no-codes.md)
- [One type for a column of CSV](column-types.md)
- [Options for tables, and the types of an append](options-and-appended-tables.md)

## Changing and keeping data

- [The design of versions that share files](segments.md)
- [Appends as they were built](appends.md)
- [Committing appends together](group-commit.md)
- [Deleting and replacing nodes](updates.md)
- [Erasing older versions everywhere](purges.md)
- [Purges beside appends](purges-beside-appends.md)
- [Trees from rows, and answers as documents](nest.md)
- [Backups of the data](backups-of-the-data.md)
- [Backups and restores as jobs, and what `--keep` deletes](backup-jobs-and-pruning.md)
- [Where chunks are placed](placement.md)
- [One replicator, and one queue of repairs](one-replicator.md)
- [The healer at full size](healer-cost.md)

## The catalog and security

- [Ratis over our own transport, with RocksDB](catalog.md)
- [When a restarted voter counts](vote-gate.md)
- [Noticing that the catalog went back in time](witnesses.md)
- [Replacing voters safely](changing-voters.md)
- [A disk that returns after its seat has gone](lost-seats.md)
- [Elections on starved cores and bad disks](election-timeouts.md)
- [Keeping the voters alive when a heap runs out](keeping-the-voters-alive.md)
- [Mutual TLS between nodes](transport-security.md)
- [Tokens for some documents, or for a time](tokens-with-limits.md)

## Results and clients

- [Results of any size](stored-results.md)
- [JSON records in results](records-in-results.md)
- [A document's outline, and opening a node](outlines.md)
- [Failing over from a paused coordinator](client-failover.md)
- [The console and the Python client](console-and-python-client.md)
- [A console that outlives its coordinator](console-failover.md)
- [Starting the command line fast](command-line-start.md)

## Checking

- [Two evaluators that check the engine](checking-answers.md)
- [Checking joins and statistics against Saxon](judging-joins.md)
- [The tokenizers against their specifications](checking-the-formats.md)
- [Our code against its libraries' source](library-assumptions.md)
- [An independent check of the promises](independent-check.md)
- [Checking the fixes of 0.5.0](checking-the-fixes-of-0.5.md)
- [Reviewing the changes to fault tests in 0.6.0](checking-the-fixes-of-0.6.md)
- [Checking the first fixes of 0.7.0](checking-the-fixes-of-0.7.md)
- [The stored files of 0.6.0](the-stored-files-of-0.6.md)
- [Tests that had been weakened](restored-checks.md)
- [Promises that had been weakened](weakened-promises.md)
- [Contradictions in the manual](contradictions-in-the-manual.md)
- [Suspicions that nobody has tested](leads.md)
- [Shortening the full check](a-shorter-full-check.md)
- [Making it steady](a-steady-full-check.md)

## Benchmarks

- [How the busy hour is measured](busy-hour-benchmark.md)
- [A busy hour on realistic schemas](realistic-benchmark.md)
- [Workloads that nothing was tuned on](unseen-workloads.md)
- [The generator of documents](generator.md)
- [The first baseline](baseline.md)
- [The details of their methods and reports](reading-the-benchmarks.md)

## Measured runs

- [Release 0.1.0 on one host](first-engine-performance.md)
- [Release 0.1.0 on many machines](first-engine-scaling.md)
- [What limited that engine, in turn](scaling.md)
- [The first terabyte](a-real-terabyte.md)
- [The first busy hour at 1 GB a core](the-busy-hour-at-size.md)
- [The second engine beside the first](second-engine-figures.md)
- [Its busy hour on separate machines](the-busy-hour-on-the-second-engine.md)
- [What the fixes of 0.3.0 cost](what-the-fixes-cost.md)
- [The first changes after 0.3.0](first-gains-and-costs.md)
- [All of those changes against 0.3.0](against-the-release.md)
- [The first unseen busy hour on 30 machines](the-main-number-unseen.md)
- [From 30 machines to 240](240-machines.md)
- [500 machines](500-machines.md)
- [The busy hour under constant failure](constant-failure.md)
- [The figures of 0.6.0 on one host, run by run](figures-of-0.6.md)
- [The manual's figures for one host, before 0.6.0](performance-before-0.6.md)
- [The manual's figures for many machines, before 0.6.0](scaling-before-0.6.md)
- [30 machines, with the first projections](where-the-time-goes-with-projections.md)
- [30 machines, with narrow ones and cheap builds](where-the-time-goes-with-cheap-builds.md)
- [Which questions of an unseen set were served](an-unseen-set-once-settled.md)
