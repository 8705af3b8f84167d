# operator4/05: an `up` after an interrupted `up` never gave the override

**Found by** a model testing the operator's tools.

**How it showed.** Two catalog folders were lost, and `up` was interrupted once it had started the nodes. The next `up` waited for a leader that could not come.

**Cause.** `LostVoters` looked at the voters only if this very run had started one. The nodes outlive the command.

**Fix.** It always looks.

**Cost.** `up` on a running cluster asks each voter once.

**Test.** `EndToEndTest.upAlsoRecoversNodesThatAnInterruptedUpHasStarted`. With the fix undone it passed, run after [`up` had come to restart nodes without a folder](voters-08-a-folder-lost-under-its-node.md), as the two had not made theirs yet. It now waits for that, and then fails without the fix.
