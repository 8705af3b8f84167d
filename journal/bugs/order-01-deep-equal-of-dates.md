# order/01: `deep-equal` took different dates for equal

**Found by** a tester, on 0.6.0. `deep-equal(xs:date('2024-03-06+01:00'), xs:date('2024-03-05Z'))` was true.

**Cause.** It hashed the printed form of a date whose zone had been stripped. That prints only the day of UTC on which the date begins.

**Fix.** It hashes the instant. No other user of `Dates.comparable` prints its result; they compare, sort or group.

**Tests.** `zones.jsonl.xq`. `times.grammar` now gives dates to `deep-equal`; it gave only times, which is why the random test missed this.
