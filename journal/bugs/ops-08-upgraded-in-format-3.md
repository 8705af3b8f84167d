# catalog6/02: `status` said "upgraded" while the catalog was still in format 3

**Found by** a model testing the change that added format 4.

**How it showed.** With one voter on the build before, `upgraded` was true, though format 4's rules were off.

**Cause.** The flag asked whether the catalog had reached format 3, which used to be the newest.

**Fix.** It compares with the newest format.

**Cost.** None.

**Test.** `CatalogViewTest.onlyTheNewestFormatCountsAsUpgraded`. It fails if the view compares with format 3, but passed with the status route's own line undone. `ClusterStatusTest.itSaysUpgradedOnlyInTheNewestFormat` fails then.
