# append/02: an append that had made its version was refused when sent again

**Found by** a model testing appends. After the document had been replaced by one in another format, the repeat got `WRONG_FORMAT`, and after `rm` it got `NO_SUCH_DOCUMENT` in place of `UPLOAD_CLOSED`. It was never released.

**Cause.** The early check of the base came before the ID was looked up. **Fix.** Its refusal waits until the ID is known to have no version.

**Test.** `ClusterAppendTest.anIdAppendsOnceAndOnlyWhatItWasBegunFor`.
