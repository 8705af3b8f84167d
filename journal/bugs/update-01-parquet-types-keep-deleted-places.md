# A column's type keeps the places of deleted numbers

**Open.** After an update has removed a name's only numbers with a fraction, Arrow and Parquet still give its column those decimal places. An ingest of the edited text gives another type. The values are the same.

**Cause.** The census has the most places that a name's numbers have, and `Tally.replace` never lowers that.

**Fix, not made.** Treat the places like an end of the range: in doubt if the old chunks had the most and the new ones haven't. `Counter` must first count them as the sealer does. A purge's rewrite counts them afresh.
