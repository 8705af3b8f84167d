# Witnesses: noticing that the catalog went back in time

The [vote gate](vote-gate.md) outvotes one old disk among four voters, and two among five. An outside check went further: machines 1 and 2 down, version 2
acknowledged, everything killed, voters 3 and 4 rolled back, all but voter 5 started. The four agreed on version 1. One ID got a second answer, the number 2 was given again, and voter 5 later
stayed `recovering` with no reason shown. No rule among the voters can tell this from an honest power cut, but the workers knew better.

`spinecut check rollback` is that schedule. On release 0.1.0 it fails (the ID is answered again, from version 1), and it now passes.

## What names an entry

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| The index | A witness that comes late finds that the new history has grown past it |
| Term and index | Voters that go back in time use the same terms again; in this schedule the very next one. The log is also purged |
| A hash chain over all entries | It can check only the entries that are still kept |
| **The index, and a digest of the leaders' runs so far** | Every entry already carries its leader's random clock ID. One record for each change of leader checks any entry ever applied, and two histories that have differed once differ for ever |

## Who tells whom

Our first plan was for each node to keep what its own calls returned. That fails the very schedule: the three coordinators that saw version 2 are the two rolled-back
processes and the absent one, and a worker calls the catalog only when it starts. So the leader tells a panel, twice a second, and before it acknowledges a version, a removal or a revocation.
The panel is the five catalog nodes and workers on eight machines, so its cost doesn't grow with the cluster.

Answers don't wait for the panel. That would add a round trip and a sync to every query, for a fault that is past the budget. The price is a window of about a second, which the manual states.

Passing entries on with coordinators' pings looked free, but a worker can't tell whether a higher entry follows its own. One from the new history would wipe out the evidence. A witness therefore moves
only within one leader's run, or when the catalog says that it has checked the witness's own entry.

On starved cores a worker warmed up for longer than the catalog waits, and was not heard. A node now testifies before anything else.

## The way out

Clearing a flag would let a lost ID be answered again. The operator's word begins a new epoch instead, exactly as a restore does: version numbers jump, older IDs are refused, tokens are revoked.

A voter that holds the lost entries is the hard part. With the same terms, Raft takes its log for a match once the leader's has grown as long, and it would count again with a different state. Each reply now carries
the follower's last applied entry, and the leader neither counts nor feeds one from another history. It keeps its log until the operator has decided.

## Upgrading

The digest must be the same on every voter, so it can't start when each is upgraded. Voters report the format that they read, and the leader appends one command when all five have. A rolling upgrade needs no step.
