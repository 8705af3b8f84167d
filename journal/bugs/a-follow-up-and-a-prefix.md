# A follow-up outlived a purge, and `deep-equal` compared prefixes

**Found by** models that tried to break the new features, before any release had them.

| How it showed | Cause | Fix |
|---|---|---|
| A slow follow-up returned an erased value 13 s after the purge had returned | It looked at its query's entry only before it ran. A query with an ID is stopped when it records its answer, but a follow-up records nothing | It looks again before it replies, also with an error |
| On a busy coordinator, an earlier query's later page did the same, up to 3.5 s late | A page records nothing either, and the lease that would notice is renewed as rarely as every 15 s | The same, in one place for both |
| `deep-equal` called `a:k` and `b:k` different though both prefixes meant one namespace, and two `a:k` equal though they meant two | An attribute by itself was hashed by its name as written. Only an element's serialization has the declarations | Such an attribute is refused |

**Tests.** The last cases of `values.xml.xq`, and `ClusterPurgeTest.aFollowUpThatAPurgeOvertakes…`. Both failed before the fixes.
The latter holds the task before it opens its chunk, so the old code gave 404 there. Only the tester's script showed the value itself.

Two more finds have entries of their own: [a purge after a restore](purge-06-a-forgotten-append-stopped-a-purge.md), and [a query blamed for the heap of others](memory-a-query-was-blamed-for-others.md).
