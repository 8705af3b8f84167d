# upgrade/05: a late coordinator of an older release replaced a document by its append

**Found by** a model testing the upgrade from 0.3.0.

**How it showed.** A coordinator was down during the upgrade, was forgotten, and came back on the old release. It committed an append of 10 records as the whole document of 1,010. It also served an expired token, and ignored a token's limit to some documents.

**Cause.** New features checked the list of members once, when they were first used. Nothing stopped an older node from joining later.

**Fix.** Each command already says which format its sender reads. From format 5 on, the leader refuses a sender of a lower one before the log, with the retryable `OLDER_NODES` (`Senders`). Format 6 also refuses it in the log, for a command that got there as the format rose. Only what voters and workers send is let through. A member also registers its release's format, since 0.4.0 has today's chunks and could not be told apart by those.

The first idea was to withhold just the tokens, and to mark appends. But a coordinator that runs through the raise has the tokens already, and each later feature would need its own mark.

**Cost.** In a rolling upgrade, a coordinator apart from the voters answers 503 from the fifth voter's restart until its own. Upgrading those first avoids that.

**Test.** `OlderSendersTest`, for senders of formats 0, 4 and 5, and `BacklogTest`.
