# The final checks of 0.6.0

The question was whether the release keeps its promises, with enough faults to tell: the last release's check had only 8. Every run is here, the failed ones too.
All were on one host of 32 cores, mostly side by side, at a load of 100 to 270. The final code is 4dac8468. It differs from dfa879a2 by three fixes to purges.

## The fault checker

| Build | `spinecut check` | Result |
|---|---|---|
| **4dac8468** | `faults --isolate --operate --faults 36`, seeds 8201, 8204 and 8205 | passed: 108 faults, 31,245 answers, 1,015 ingests |
| | `faults --faults 8 --from` 0.5.0 | passed |
| | `faults --roll --faults 4` | **failed:** [22 files were not freed](bugs/a-stopped-build-keeps-its-files.md) within three minutes of `rm`. No other promise was broken. It was not run again |
| | `pairs`, `stragglers`, `old-disk`, `rollback` in its three forms, `stale-leader`, `restore`, `backup`, `three-lost`, `appends`, `crowd`, `races`, `absent-holders`, `abandoned` | passed |
| | `overload`, on 16 quiet cores | passed |
| dfa879a2 | `faults --isolate --operate --faults 36`, seed 8201 | **failed:** [a purge changed another upload's error](bugs/a-purge-changed-other-uploads-errors.md), which is fixed |
| | the same, seeds 8202 and 8203; `abandoned`; `crowd` | passed |
| 0eae788d | `faults --isolate --operate --faults 30 --seed 7101` | passed |
| | `overload`, on four cores that other work shared | **failed:** in one phase the crowd got no answer within a second, as [on starved cores before](places-under-overload.md#when-nothing-ends). Admission has not changed since |
| | `crowd` | **failed,** by the check's fault: see below |
| | the other scenarios, of which `backup` didn't exist yet | passed |

## The independent check

A model that wrote none of the code listed the promises, wrote its own load and checker, and planted 24 violations in each record, all of which its checker caught.

| Build | Requests | Faults | Result |
|---|---|---|---|
| **4dac8468** | 5,283 | 13 | passed. We ran its script |
| dfa879a2 | 7,522 in two runs | 17 | passed |
| 797939a0 | 5,773 in two runs | 15 | the first failed on two mistakes in that checker, and passed once they were mended |

It covers durability, exactness, freshness, one answer and one version for an ID, appends, updates, purges, backups, projections, windows, rights and cancelling, under kills, pauses, cuts and wipes.
It doesn't cover power cuts, bad disks, stored results after a loss, freeing of files, overload, catalog restores, upgrades or S3. It found two small bugs, which are in the README:
overlapping CSV appends can get `COLUMN_TYPE`, and a purge makes its users' long updates start over.

## The upgrade from 0.5.0

Another such model filled a cluster of 7d640650 with 38 documents: tables, appends, nested and derived ones, stored results and an open upload. It compared answers and exports during and after the conversion, and after updates, purges, kills and restores.
That passed with 2,295 checks on **4dac8468**, and with 2,424 on 0eae788d. Its very first run had 27 failures, all from its own use of two documented changes. It found one gap in the changelog.

## The scripts of earlier bugs

| Build | Hold | Show their bug | Can't tell |
|---|---|---|---|
| **4dac8468** | 172 | `load/03`: beside a flood, a bystander waited 15.2 s. The host's load was over 200. It was not run again | `history/02`, whose cluster didn't come up, and the three below |
| dfa879a2 | 171, with `load/03` at 5.6 s, and `history/02` | none | the three below. `libs/01`, `races/07` and `races/10` failed in their set-up, and then held on 4dac8468 |

`strain/06` and `upgrade/03` can no longer reach their bugs, and `joins/05` expects a guess that this release removed.

Our copies of twenty add the ticket or checksum that 0.6.0 wants with a removal, a retention or a commit. `races/10` had to provoke another refusal, since a first append is now accepted.

## Testers

| Area | Finds |
|---|---|
| projections | [seven wrong answers or lost errors](bugs/projections-what-may-fail-met-other-rows.md), fixed. It was the third tester in a row to find such |
| those fixes, local joins, distinct counts and tiles | none |
| rolling upgrades, first appends, purges after a restore | two in purges, [one](bugs/roll-01-a-purge-passed-over-forgotten-files.md) and [the other](bugs/roll-02-a-purge-named-another-documents-folders.md), fixed |

No tester tried the three fixes to purges.

## Changed checks

The independent checker read each change from 0eae788d to dfa879a2. Later changes only add tests.

| Change | Verdict |
|---|---|
| `CrowdCommand` draws only questions that need workers. One on a name that the document lacks was answered at once, where the check wants it to hold a place | As strict. No assertion changed |
| `LateWritesTest`, `ClusterAppendTest` and a Python test provoke other refusals, since a first append succeeds | As strict |
| `StoredFormatsTest` lost five tests with the guard against an unreleased build's log | Less strict, on purpose. One could have stayed, and is back |
| `StoredFolderTest` has two more folders and one more restore | Looser in one place: appended folders may keep unconverted files |
| `Workload`, `ProjectionsTest` and the examples' tests moved code or cases | As strict |
