# connectors/01 = races/09: a `nest` that was called off committed later

**Found by** two models, testing the connectors and races. The command tried a paused coordinator, went on with another, and was stopped: "called off; nothing is stored".
When the first coordinator woke, it read the old request, did the work and committed. Under `keep 1` that deleted the version stored meanwhile.

**Cause.** An abort ended the upload, and its key could start afresh. For ranges that is harmless, since they name their upload. A derivation, a fetch and a whole body
each began their own, so one stale request ran to the commit.

**Fix.** `from-rows` and `from-query` have a `/begin`, and any write may name its upload in `Spinecut-Upload`. Such a request never opens another (`Delivery`).
The clients always name it. That needs nothing of the catalog, so it holds in format 5 too. It is a header because 0.4.0 refuses unknown parameters on these routes.
Requests that name nothing are in [races/10](races-10-refused-append-is-applied-later.md).

**Rejected.** Never reopening a key: a scheduler reruns a stopped job under its ID. Tickets: the catalog would have to check them, so they'd do nothing while a voter awaits its upgrade.

**Cost.** One more request for each derivation. A coordinator that still runs 0.4.0 passes over the header.

**Tests.** `test_work_that_is_called_off_at_once_stays_so_and_can_run_again` holds back the real command's request, and delivers it after the abort. Also
`LateWritesTest.aCopyThatNamesItsUploadEndsWithIt`. The fault checker never called a write off; its `Quitters` now do.
