# A coordinator with bad links stopped all repairs, or had workers taken for dead

`history/05`, found by a model checking recorded histories.

**How it showed.** A coordinator that reached the voters and no worker kept the healer's lease, and nothing was repaired. One that reached a single worker marked the other five dead
every 10 s, so a third of the ingests through a sound coordinator failed.

**Cause.** Leases went to whoever reached the catalog.

**Fix.** Coordinators compare how many of the living workers they miss (`Standing`). They may not reach each other, so they do it through the catalog: each takes the lease
`reach-N` of its own rank, and tests the better ranks with a lease of no length. One that is outdone marks no worker dead, and after 8 s stops renewing the
leases for healing and conversion. Any coordinator may still report a worker alive.

The report suggested "only while it reaches most workers". That stops all repair once most are lost, and does nothing for a coordinator that misses two of six.
A comparison needs no threshold and no special case for a sole candidate, and no new command or message.

Two coordinators that each miss a different worker have equal rank, and went on undoing each other's marks. So one that revives a worker also vouches for it by a lease, and no other marks it dead meanwhile (`Disputes`).
The lease is renewed only while another coordinator says, by a second lease, that it misses the worker. It is shorter than a worker takes to count as dead. Such a worker is still marked dead once, when the link first fails.
Simply not marking a worker twice would need no lease, but a worker that registers and is never reached would then stay alive for good.

**Cost.** One more catalog write by each coordinator every 3 s, and a few more while it misses a worker.

**Tests.** `StandingTest`, `DisputesTest`, and `ClusterWorkerHealthTest.aWorkerIsNotCalledDead…`, which shows that running coordinators heed both.
