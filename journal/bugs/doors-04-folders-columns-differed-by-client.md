# doors/04, 05 and 07: a folder's column depended on the client

**Found by** a tester who sent the same files by the command, Python and S3.

| It showed as | Cause | Fix |
|---|---|---|
| `year=2024` was a string if the first Parquet file lay in no such folder | Only the first source decided whether the sources are surveyed | The survey begins at the first source that needs it. Those before it have no folder's column, so they need no copy |
| `27"` became `27_`, and `CORP\ada` became `CORP` | Both clients replaced what a filename header can't hold | They escape it with `%`, which the coordinator already undoes |
| A path of over 512 characters lost its columns | One string served both messages, which are bounded, and the columns | A source has a name and a path. All paths of a request together are bounded instead |

**Cost.** None.

**Tests.** `TableFoldersTest.aFoldersColumnHasItsTypeThoughTheFirstFileLiesInNone`, and Python's `test_a_folders_value_is_kept_whatever_its_characters_and_length`.
