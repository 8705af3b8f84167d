# libs/12, libs/13: nodes that came back at each other's addresses stayed out

**Found by** a model reading gRPC's source.

**How it showed.** Two workers, or two voters, restarted with their names but each other's IP address. They were never reached again, and one more loss stopped the catalog.

**Cause.** The callers still had the old addresses in the JVM's cache. All nodes share a certificate, so the handshake with the wrong one succeeded. gRPC looks a name up again only when a connection ends.

**Options.** The report advised dropping the channel on `WRONG_NODE` or `ANOTHER_VOTER`. But only pings and Raft's calls name their target. A worker's connections for exchanges, transfers and the catalog get no such reply, and would have stayed wrong.

**Fix.** `AddressWatch` compares each connection's peer with what its name resolves to, and replaces the channel when they differ. It needs no help from any protocol.

**Cost.** A node is reached again about when the caches of its name expire, 30 s in the JVM. A fixed interval would make 500 workers ask 8,000 names a second. A connection that was right stays right, so the interval is a quarter of its age, and at least 2 s.

**Test.** `MovedNameTest`.
