# A day in a named zone

**Problem.** `xs:date(adjust-dateTime-to-timezone(t, 'Europe/Berlin'))` is how people ask for the local day. On 27 October it gave `2024-10-27+02:00` for some rows and `2024-10-27+01:00` for others.
Those are two instants, so the day's five rows made groups of two and three, and none equalled `xs:date('2024-10-27')`. The standard has no named zones, so it doesn't decide this.

Only the last option was built.

| Option | Verdict |
|---|---|
| Rewrite that nesting of calls | Fails once a `let` or a function stands between them |
| Give the date the offset of that day's midnight | One group, but still unequal to a plain date. A stamp has no room for the zone's name either |
| Refuse, and name `format-dateTime` | Safe, but breaks queries that are right on 363 days of the year |
| Drop the zone | `t - xs:dateTime(xs:date(t))`, the time since midnight, would silently change by the offset |
| **Drop it for printing and comparing, and keep it for the first moment** | Groups, joins and literals agree, and conversions back give what they gave |

A stamp's four decimals had room for two more ranges of codes: a time in a named zone, and its day. So the mark travels with the value through variables, groups and joins.

A wrong guess: that no offset has 1,000 minutes. Written offsets go up to 18 hours, and the test of damaged dates showed the overlap at once.

## What a tester found in the first version

| Showed as | Cause | Now |
|---|---|---|
| On the day of a change, a group's day began after its own first row, and listing a user's distinct days failed | The day kept each row's own offset, so it had two codes | A time's code also says how the offset has changed since midnight, so a day has one code and its true midnight. Offsets in quarter hours and ten sizes of change fit the 2,000 codes that were left |
| A local day never equalled the same day written with `+02:00`, in silence. 0.6.0 had matched them | That date is an instant, two hours earlier | A `TYPE_ERROR` with the rewrite, in comparisons, joins, differences and `deep-equal`. Comparing by the day would have needed each side's keys to know the other side |
| That refusal was made for rows that a join's first key doesn't pair, and only on the source (a second tester) | It looked at both whole sides | After the first key it looks only at pairs, as the other checks do |

**What remains.** A time that is shifted by a duration keeps its offset, as in the standard, so adjust it after the shift.
