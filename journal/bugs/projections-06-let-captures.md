# projections/06: a `let` before `group by` saw a name that was rebound after it

**Found by** a model testing projections.

**Cause.** The rewrite binds the key first, so `let $y := $k * $r/z group by $k := $r/u` took the key for an outer `$k`.

**Fix.** Such a loop isn't read as an aggregate, as was already so for its filters.

**Test.** `PlansTest.othersWantNone`.
