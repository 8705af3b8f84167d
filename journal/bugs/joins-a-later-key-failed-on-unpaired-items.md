# A join's second key failed on items that its first left unpaired

**Seen:** by a random join. `$a/j + 1 = $b/j and $a/k = $b/k` raised `NOT_A_NUMBER` for a word in `k`, though no pair passed the first equality. The judge was at first taught to excuse that, and so excused errors in later conditions too.

**Cause:** all equalities make one key, so each was checked on all rows, against the whole of the other side. A condition between two equalities was moved before both. So it too failed on unpaired rows, and it hid the first key's errors.

**Fix:** those conditions keep their place, and the key is still one. A query whose first plan fails a check runs again, as before. There, if a later step fails on any row, the steps are checked once more: each on the rows that those
before it pair, and against only their partners' types (`Partners`). That takes look-ups and lists no pairs. Joining by the first key alone would have been simpler, but is quadratic where that key has few values.

**Second fix.** A condition on both sides is evaluated on the pairs of all keys, and one before a `let` or `for` goes before the first. If anything fails in such a join, its checks are made again as written:
on the pairs of the equalities before that clause (`JoinClauses.asWritten`). That lists those pairs, so a real error behind a first key with few values now takes long, or comes as `TOO_MANY_PAIRS`.

**Left:** a side of several unrelated loops, as in `for $a, $b, $c` where only `$c` has an equality with `$a`, is filtered before it is joined. The manual says so.

**The judge** skipped the node at fault whenever a query had several documents, because an error gave only a position. It now names the document too. The examples of `MISLEADING_STRING` still don't.

**Tests:** `JoinsTest.anEqualityGuardsWhatFollowsIt`, `thePairsOfAFirstKeyAreNotListedToGuardASecond`, and `SeveralDocumentsTest.aSecondKeyCannotFailOnItemsThatTheFirstLeavesUnpaired`, which asserted the error before.
