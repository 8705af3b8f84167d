# growth/04: `--into` onto its own source dropped appends

**Found by** a model that appended to a document while `query d … --into d` ran.

**Symptom.** Appends that were acknowledged during the query were missing from the latest version. `nest`, `doc()` and `collection()` had the same gap.

**Cause.** The work read a version, and committed like an ingest: over whatever was the latest by then. `--if-version` guarded against it, but was off by default.

**Fix.** Work that reads its own target takes a turn among the appends, resolves its versions, and commits with the newest version that it read as its base (`Rewrite`). The catalog's check of the base makes it safe. The turn only keeps it from failing.

| Option | Verdict |
|---|---|
| Give the upload an `If-Match` of the version read | A key keeps its condition, so a rerun under the same ID would fail for good. Two coordinators on one upload may also read different versions, and an upload has one condition |
| A new field in the commit | It needs a new catalog format, for a check that appends have already |
| The base of an append, with no shared files | Chosen. Each coordinator's commit names what that coordinator read |
| Only a conflict, with no turn | Under steady appends no correction would ever be stored |
| A turn for as long as the work takes | Every append would wait its full 20 s, for minutes. So the turn ends after 15 s, and overtaken work stops at its next renewal |
| Start over when overtaken | Work that outlasted its turn would outlast the next one too |

- A base is an upload ID, which a compaction changes. So the version's number is compared, and its present ID is looked up just before the commit.
- An earlier `--version` or `--as-of` is refused at once. That was also the way to put an old version back, so `If-Match` still allows it: the user has then named the version to replace.

**Cost.** Appends wait up to 15 s. The catalog takes such a commit for an append, so segments that are kept for backups stay, where an ingest frees them. A coordinator that wakes with an overtaken copy of the work ends the upload for a rival that read a later version. That changes nothing, and the user runs it again.

**Test.** `ClusterRewriteTest`.
