# operator/13: a restored backup of 0.1.0 was unreadable until all five voters ran

**Found by** a model testing the operator's tools.

**How it showed.** A backup from before the upgrade was restored with one machine down. Every query got `MANIFEST_UNAVAILABLE` until the fifth voter came.

**Cause.** The backup has format 1, in which a version can't be switched to its converted files, and the old files were gone. The leader raises the format only once it has *heard* every voter say that it reads the new one.

**Fix.** A founder's `seat` records the newest format of the release that made it. The leader takes a fellow founder that it hasn't heard from to read the same. One that says otherwise is still waited for.
That also ends the same wait in a new cluster whose fifth voter never came, which had no witnesses meanwhile.

Writing the new format into the restored snapshot was rejected: voters restored by different releases would have had the same IDs and different states, and a raise may have work to do on the state.

**Cost.** An absent voter that was restored by an older release stops, when it comes, with "upgrade this voter". Nothing else changes for the way back: five voters raised the format within a second before too.

**Test.** `VoterHealthTest.aRestoredBackupOfTheFirstFormatIsRaisedWithoutTheFifthVoter`.
