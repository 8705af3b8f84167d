# order/03 and libs2/08: a date in a named zone gave a wrong day

**Found by** two testers, and by the shared cases, on 0.6.0.

| Showed as | Cause | Fix |
|---|---|---|
| `format-date` ignored its zone for an `xs:date`, even one that doesn't exist | A day was taken to be the same everywhere | It shows the day of the date's first moment, as the standard does |
| `adjust-date-to-timezone` of a time gave the day before | It dropped the time of day, and then moved midnight | A type error, with the rewrite |
| A day split in two when the clocks changed, and never equalled `xs:date('2024-10-27')` | `xs:date` kept the time's offset, and dates compare as instants | [The day is local](../days-in-named-zones.md) |

**Cost.** Such a date prints without its offset, and no longer equals a date that is written with one.

**Tests.** `zones.jsonl.xq`, and `local-day` in `times.grammar`, against the evaluator.
