# Options for tables, and the types of an append

**The problem.** From 0.6.0 a column has one type, and the first version fixes it. An append of CSV has to know those types before it converts a cell, wherever the conversion runs: in the command, on a coordinator, or on many workers at once.

## Where the stored types come from

| Option | Verdict |
|---|---|
| A list of types in the manifest | Rejected. A table would know more than its export, tables of 0.5.0 would need a migration, and `--into`, `nest` and appends of JSON would each have to keep the list right |
| The census alone | It costs nothing, but lists about 1,000 names of up to 128 characters, and doesn't say where a name stands. A nested `offer/price` would have fixed the type of a new column `price`, which is queries10/08 the other way round |
| A survey of the tiles' labels | It has no limit on names, but no paths either, and needs the heading first, which a worker's caller doesn't have |
| A query on the target's rows | Exact, and linear in the document |

Chosen: the census if the target is the root, no row holds an array or object and every name is listed, since it is then exact. Otherwise the query. So ordinary tables append in time that follows what is added. None of this was timed.

Parquet has types of its own but for the columns in its folders. Its rows are often nested, so it takes the census only, and the commit's check catches what that gets wrong.

A name with mixed types has none. To call it a string would have quoted the appended numbers of any JSON that once had an `"N/A"`. The exception is a column that came from CSV as numbers, where 0.5.0 kept `N/A` as a string.
Its columns of codes are strings whatever the census says. The first draft missed that, passed every test, and refused each append to a table that the real 0.5.0 had stored. `StoredTypesTest` now has the case.

## Races

The types are read before the upload, and another append may bring the same new column in between. To pin the base would have made racing appends fail that both succeed today.
So the conversion's types go with the commit, which compares them with its real base. The census rules out a conflict in the usual case, and then no query runs.

## Fetched files

Runs of files are converted on different workers, and only the last may have a column's first word. The first plan was to convert at once, and fetch again the runs that disagree. But each run needs a pass for its own types anyway.
So all runs are surveyed, and the coordinator merges the results, which fetches CSV twice. The merged result is saved with the upload, so a resume doesn't survey again. If it is over 64 KiB it isn't, and then a digest in each saved run shows whether that was read with the same types.
The digest also shows a worker of 0.5.0, which would have passed over the options in silence.

## An ID's identity

A sent table is known by its converted text, so options count just where they change a row. Fetched sources are known by their list, whose digest now has the options. Without any it is as in 0.5.0.
The stored types are no part of it, since an append changes them itself.
Other types give other text, so [an append's version records its types](bugs/a-repeated-append-was-read-with-newer-types.md) for a repeat.

## Leases

A coordinator reads a table to its end before it has any text. The lease was renewed only as text was read, so a body that took over ten minutes would have lost its upload. It is now renewed as the body is read. That was found by reading the code.
