# clients/01: a `keep` that had exited 0 ran again, and deleted later versions

**Found by** a model testing the clients.

**How it showed.** `keep doc 1` went to a paused coordinator, and another carried it out. After `keep doc 0` and three ingests the first woke, and left only the newest version.

**Cause.** The client hedged the request as harmless to repeat. The catalog's request IDs were drawn by each coordinator, so two copies of one request were two commands. `drain --undo` was hedged in the same way.

**Fix.** Tickets. A client first takes one (`GET /v1/ticket`), which holds the catalog's epoch and revision and a random part. The command's request ID is a digest of the ticket and the change, so
every copy gets the first result. Documents and members record the revision of their last change, and `Mandates` refuses a command whose ticket is older. A client that is still there then takes a new ticket.

Rejected on the way:
- *A remembered ID alone* lapses after an hour, and does nothing if no copy got through (seen/01).
- *A time in the ID* rests on clocks.
- *The latest version as the condition* misses `keep 1`, `keep 0`, late `keep 1`.
- *A header* would be ignored by a coordinator of the earlier release, which would then repeat an `rm`. That release refuses an unknown parameter on `rm`, so the ticket is a parameter.

A stale revision in a ticket only causes a refusal, so taking one needs no log entry.

**Without a ticket,** as from `curl` or the earlier release's client, [seen/01](seen-01-late-rm-deletes-a-new-document.md) covered only pauses of over 2 s. That client gives up after 0.6 s, and a network can hold a request back too.
But a client that gives up closes its connection. So the coordinator takes the catalog's position, *then* looks at the connection, and refuses if it is closed. We had rejected that for the time between the look and the command,
which the position covers. A client that shuts down its sending side while it waits for the reply now needs a ticket. The test is `ClusterAccessTest.aChangeWithoutATicket…`.

**Cost.** One more round trip for each such command. Under steady ingest, `rm` and `keep` begin again if a commit falls in the milliseconds between ticket and command. The remembered result works in any format. The condition needs format 3.

**Test.** `MandatesTest.aLateCopyOfARetention…` and `aLateUndo…`, `TicketedCallTest`, `ClusterAccessTest.aChangeUnderATicket…`. The checker had counted a request without a reply as free to act at any later time, so it saw nothing. `check races` now sends late copies, and compares the versions with a model.

## A proxy that holds a request back

Up to 0.5.0 such a request still acted, if the proxy kept its own connection open.

**No server that takes a bare request can fix that.** Take two runs. In one, a client sends `DELETE`, gives up, ingests, and the proxy then passes the `DELETE` on. In the other, the client ingests and then sends `DELETE` through the same proxy.
The coordinator sees the same connections, bytes and times in both. The released manual says that a bare `DELETE /v1/documents/{name}` removes every version, so it must act in the second run, and therefore acts in the first.

| Considered | Why not |
|---|---|
| Dating a request from its connection's start or last reply | It would pass the test, whose proxy connects early, but not a proxy that connects late. It refuses an honest removal on a pooled connection after an ingest on another, and the released client doesn't repeat a removal |
| The `Date` header | Neither `curl` nor the released clients send one, and it rests on clocks |
| Requiring a ticket, or redirecting to a URL with one | It breaks every script that follows the released manual, and a proxy may follow the redirect itself |
| Sending a 1xx reply first, to see that the client is there | The proxy takes it, in both runs |
| Keeping a removed version's files for a while | The removal still acts, and "Removed files are freed" breaks |

**Fix, in 0.6.0.** The wrong premise was that the bare request had to keep working. A removal or a retention now needs a ticket or `If-Match`, and otherwise gets 428 with the command that works. A script pays one header.

`If-Match` needs no rule in the catalog, which [load/05](load-05-conditions-that-were-passed-over.md) had assumed. The coordinator takes its position, then reads the latest version, and sends the command under that position. A version that comes between overtakes it.

| Considered | Why not |
|---|---|
| Taking `If-Match: N` for a ticket from N's commit | It would order two retentions too. But the command line reads an upload's status after the commit, which counts as a change, so every such removal would be refused |
| A condition in the catalog's log | A new format, and a second path while voters are upgraded |
| Requiring tickets for aborts, results, drains and tokens too | None of them deletes an acknowledged version |

**What `If-Match` doesn't give.** It compares only the number. A late removal can so follow a repeated acknowledgement of that version. The refusal names the ticket first.

At first a proxy's late `keep 1` could also follow a `keep 0` on the same version, and the manual said so. But a note is no fix. Format 7 now records the version at which a retention was last set, and a second one without a ticket gets 428 if it keeps fewer.
`changed_revision` couldn't serve, since showing a version again counts as a change. Refusing every second retention would have broken a plain repeat. The test is `ClusterConditionsTest.aRetentionThatMayBeLate…`.

**Tests.** `ClusterAccessTest.aRemovalThatAProxyHeldBack…`, which had been expected to fail, and `ClusterConditionsTest.aRemovalNeedsATicketOrTheLatestVersion`.
