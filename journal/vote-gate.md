# The vote gate: when a restarted voter counts

Raft assumes that a voter remembers its log and its votes. A disk restored from an image does not, and
looks exactly like an honest restart. In an early probe, stock Ratis and ZooKeeper both lost a commit that
way. `VoteGateTest` repeats it on real voters: with the gate dropped, an acknowledged version vanishes.

## Options

1. **Declare rollbacks unsupported.** Machines get restored from images; the loss is silent.
2. **Gate votes only**, as the probe did: poll four voters, and let only the best log campaign. With
   acknowledgements ungated our model loses a commit: a voter forgets its vote and helps a deposed leader.
3. **Two protocols**, as first designed: a nonce entry while there is a leader, and a separate gathering
   that agrees on a range of terms when there is none. We did not build it.
4. **One rule for both** (chosen). A *quorum* is three admitted voters, or all five, or four after a grace
   period. An election needs one, and so does admitting a voter. A power cut is then just an election
   with a larger quorum: Raft's own vote picks the best log, and the nonce becomes "an entry appended
   after the leader first heard from this boot".

## The model

`GateModel` searches every schedule of five voters within bounds, with the product's own `Quorum` class.
It is plain Java so that it runs in the tests. It checks that no commit is lost, and that no two entries
share a term and index. Dropping any one part of the rule breaks it:

| Part dropped | What happens |
|---|---|
| the larger quorum for elections | an old disk and two lagging voters elect a leader without the commit |
| recovering followers' acknowledgements don't count | a voter forgets its vote and helps the deposed leader commit |
| a recovering leader commits nothing | the same, with the forgetful voter as that leader |
| a quorum must hold the barrier | a deposed leader admits the voter by itself |
| the barrier is newer than the boot | it is admitted on an old entry, without a commit that it had acknowledged |
| a recovering candidate needs a new term | it is elected twice in one term, and the logs diverge |

With the whole rule, no violation:

| campaigns | entries | rollbacks | old disks at once | quorum | states | time |
|---|---|---|---|---|---|---|
| 2 | 3 | 1 | 1 | four | 4.0 million | 5 s |
| 2 | 3 | 2 | 1 | four | 14.0 million | 23 s |
| 2 | 2 | 2 | 2 | five | 7.3 million | 12 s |
| 2 | 3 | 2 | 2 | five | 63.9 million | 117 s |

Four with two old disks, and three with one, lose a commit, as expected. Times are from a busy 32-core
AMD EPYC VM. States are remembered by 64-bit fingerprints.

## What we got wrong

- The rule was worked out on paper and built first; the model came straight after, and changed no code.
- The first search was breadth-first over whole states, and did not finish the smallest table row above in
  a minute. Committing and admitting as early as possible, and forgetting finished campaigns, cut one
  case from 3.1 million states to 0.6.
- Its first violation was the model's own: a candidate stayed one after accepting its term's leader.
- Its second was real. We had claimed that four tolerate one old disk *at a time*. But one voter can roll
  back, vote, and be admitted, and a second roll back and vote, all within one ballot, which then holds two
  votes from old disks. A second round of confirmation would close that. We narrowed the claim instead: a
  disk stays old until any ballot that it voted in has ended. A ballot's calls have a deadline of 1.6 s (16 s at most on starved machines), and
  two voters would have to restart on old disks, one after the other, within it.
- The first override test failed: the command skipped voters whose connections were still reopening.

## What it costs

Three voters alone do not recover by themselves once one of them has restarted. Nothing on their disks can
tell that apart from a rollback, so it takes an operator's word.

The model leaves out snapshots; [changes of voters](changing-voters.md) were added later. `RandomFaultsTest` covers both on real voters: 40
faults (restarts, one-way cuts, wipes, rollbacks) under 5,097 rounds of ingest and query lost nothing. No
test cuts real power: a torn log is written by hand.
