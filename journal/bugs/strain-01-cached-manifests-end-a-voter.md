# strain/01: small ingests of a wide table ended a voter

**Found by** a model testing the cluster under strain.

**Symptom.** After some 3,900 ingests of two rows and 1,000 columns, the coordinator ran out of its 2 GiB, though the cluster never held more than eight versions.

**Cause.** The cache weighed a manifest as 64 KiB plus its chunks. A census of 1,000 names takes several hundred KB, so the cache's quarter of the heap stood for more than all of it. The cache of document sets had the same constant.

**Fix.** `Manifest.heapBytes` counts the census, the notes on CSV columns and the crown's labels, and both caches ask it. Their text is measured by writing it, so a new field is counted unasked.
The other caches hold bytes that they count, or die with a manifest.

**Cost.** A census is written once more when its manifest is cached. Fewer wide manifests stay cached.

**Test.** `ManifestWeightTest` compares the weight with the live heap, for manifests that were ingested and that were read.
