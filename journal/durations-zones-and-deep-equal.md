# Durations, named zones and deep-equal

## The problem

Of 40 tasks written before reading the manual, several needed a local hour, a date a month later, the records that changed between two versions, or names that are nearly alike. None of the four existed.

## Durations are numbers with a unit

A date is already a number with a unit, so whatever carries, sorts, groups or joins numbers took durations with two more units. A date's zone lies in decimals below the nanosecond, so adding seconds is one addition of columns and keeps the zone.
Two places took any unit to mean a date, or any total to be of numbers: what a join carries, and the totals of a join that list no pairs. The latter now list the pairs for dates and durations.

Types are known before the run, so the sum of no durations is `PT0S`. The standard's integer 0 would make `sum(…) div xs:dayTimeDuration('PT1H')` a type error on every document.

## The same zone rules on every node

| Option | Verdict |
|---|---|
| Ship the zone database | It goes stale with the release, and is a copy of what the JDK has |
| The coordinator sends a zone's transitions with the plan | Right under any mix of JDKs, but not for a zone that comes from the row |
| The plan has the edition of the rules, and a worker with another refuses it | Chosen. Only queries that may name a zone have it, so a rolling change of JDK stops no others |

A stored key would outlive its edition, so a projection's key can't name a zone. The first version allowed that, since `format-dateTime` was already a permitted key, and built one.

## deep-equal

Comparing `serialize(a) = serialize(b)` fails on the order of members and attributes: on two versions whose members were reversed it called all 200,000 records changed, where 200 were. It also carries whole records through the join.
Each side now hashes a canonical form on its own rows. The hash is SHA-256, since a collision would be a wrong answer. A hash as a scan over the tree would lift the limits of `serialize`, but sorting members isn't associative across a cut.

## Costs

Task time from `explain --analyze`, for a million records on three workers that shared three cores of an overloaded host. These are the later three of four runs, so read them as orders of magnitude.

| Query | ms |
|---|---|
| average of `to-unix-time(u) - to-unix-time(t)` | 29 to 50 |
| average of `xs:dateTime(u) - xs:dateTime(t)` | 12 to 42 |
| a filter on a time plus an hour | 16 to 27 |
| the same plus a month, which goes row by row | 706 to 811 |
| groups by `format-dateTime(t, '[H01]')` | 898 to 1,040 |
| the same in a named zone | 736 to 1,292 |
| groups by the hour in a named zone | 337 to 386 |
| the same with the zone from each row | 1,679 to 1,893 |
| `edit-distance` of names of ten characters | 2,092 to 3,293 |

For 200,000 pairs, `deep-equal` took 6.4 to 7.0 s with a hash for every leaf, beside 2.7 to 3.1 s for comparing `serialize`. With leaves hashed inside their parent it took 6.7 to 10.1 s beside 4.1 to 5.3 s, on a busier host.
That suggests a gain and doesn't show one. It is far from any roofline: both build a string for each record.

## Judging

The engine agreed with the evaluator on 2,000 random cases under many cuts, and the evaluator with Saxon on 7,999 of 8,000. The other was a time in 1861, where Saxon doesn't use local mean time.
Saxon 13 crashes on an average of durations that has no exact decimal, and tells a duration of 0.0 seconds from one of 0 in groups and distinct values. The evaluator alone judges those.
