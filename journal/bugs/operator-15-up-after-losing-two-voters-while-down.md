# operator/15: `up` didn't recover from two catalog folders lost while the cluster was down

**Found by** a model testing the operator's tools.

**How it showed.** `down`, delete two voters' folders, `up`: three minutes, and exit 75. The manual says that `up` is all it takes.

**Cause.** Three restarted voters wait for a fourth, or for an operator's word that none of them is on an old disk. `up` only waited.

**Fix.** When all five answer and exactly two have no seat, `up` gives that word (`LostVoters`). Two emptied folders are the whole fault budget, so within it the other three are current.
Past it, the witnesses on the same host notice a rollback. The report suggested printing the command, which would have left the promise broken.

The same argument holds on real machines, and would remove one case of known/6a. It isn't applied there: a node on an empty folder may be a misconfigured one, beside a disk that still exists.

**Cost.** `up` on an existing cluster asks the voters for their states, while it would have waited anyway.

**Test.** `EndToEndTest.upIsAllItTakesAfterTwoCatalogFoldersAreLostWhileTheClusterIsDown`.
