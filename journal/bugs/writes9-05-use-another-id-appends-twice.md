# writes9/05: "use another ID" still appended twice

**Found by** a model testing the fix of races/10. A paused coordinator had an append's commit, the command was stopped, and the log grew. The same ID got `SOURCE_CHANGED`, another ID stored the log, and then the commit landed.

**Cause.** The client gave that advice and left the upload open. The first fix had taken ranges for safe, since they name their upload.

**Fix.** The client first aborts an append that is saved to its end, or else says which version it made. An incomplete one has no commit on its way, and can still be resumed with the right source.
A coordinator also drops a commit that was held up until its client left.

**Cost.** That append must be sent again in full.

**Tests.** `LateWritesTest.anAppendThatIsToldToUseAnotherIdIsNotCommittedLater` and `aHeldUpCommitWhoseClientHasLeftReplacesNothing`.
