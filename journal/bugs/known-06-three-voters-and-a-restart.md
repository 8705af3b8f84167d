# known/6: two lost machines can leave the catalog stopped (open)

**Found by** a model reading the journal and the manual against the brief.

**How it shows.** With two voters out, a restart of a third stops the catalog until one returns or an operator overrides. Likewise if a replacement's newcomer is cut off as it gets its seat, and two others die.

**Cause.** A restarted voter can't be told from one on a rolled-back disk. The three may be one voter that has forgotten a commit and two that never had it, with the commit on the two that are silent.
The budget allows that state, if one of the silent two is only slow, so going on could lose an acknowledged version. [The vote gate](../vote-gate.md) has the argument.

**Done so far.** `up` gives the override itself where the other two are known to be empty (operator/15).

**Test.** `VoterHealthTest.threeVotersGoOnAfterOneRestarts`, expected to fail. The case of the replacement has none.
