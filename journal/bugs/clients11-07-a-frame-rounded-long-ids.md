# clients11/07: a frame rounded ids of 64 bits

**Found by** a model testing the clients. Twenty ids came back as one float, in a join whose other table had an `id` of `7.0`, and in a table of 1,100 columns.

**Cause.** Arrow's scale comes from the profile, which goes by name over all documents, and pools the names past 1,024. That loses nothing in Arrow. But `frame` took any scale above 0 for a fraction, and made floats.

**Fix.** `frame` looks at the cells. If all are whole, and one is past what a float holds exactly, they stay whole.

Making every column of whole cells `int64` was dropped: a column of prices would change its type with the filter.

**Cost.** A look at the largest value of each such column.

**Test.** `test_long_ids_stay_whole_beside_a_namesake_with_a_fraction`.
