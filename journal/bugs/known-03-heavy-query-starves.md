# known/3: a heavy query starves beside short ones (open)

**Found by** a model reading the journal and the manual against the brief.

**How it showed.** In one run of the fault checker at a load of 160 to 200, a grouping had no second page after three minutes, while short queries kept ending.

**Likely cause.** Every coordinator that is polled runs the query too, and workers let shorter queries pass all five copies of it.

**Not reproduced or attempted yet,** and so without a test.
