# k/21: an admin whose token expires could make lasting ones

**Found by** a model that read the manual against its promises.

**Symptom.** An admin for one day made himself a token with no end.

**Cause.** A new token's end came from the request alone.

**Fix.** It ends no later than its maker's, and the reply says when. Refusing such a request was dropped, since it would break scripts that make tokens for a short job.

**Cost.** Such tokens now expire. Those made earlier stay.

**The clock.** Expiry went by the asked coordinator's clock alone, so one that was set back served a token for longer. A timer on the catalog's clock now marks it too (`TokenExpiryTest`). The leader's wall clock was rejected, since one jump ahead would end every token. Tokens from before format 6 get their timer at the raise, by the leader's wall clock of that moment.

**Test.** `ClusterAccessTest.noTokenOutlastsTheOneThatMadeIt`.
