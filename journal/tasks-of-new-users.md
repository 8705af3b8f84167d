# The 80 tasks of new users, counted again

**Problem.** On the release, 32 of 80 tasks worked as written. The aim was 68, and nobody had counted since.

**Method.** `bench/tasks.py` runs them on a cluster of three workers, through the command line and the Python client, on made-up data: 200,000 comments, a wiki and a chain a million deep.
It checks 19 answers against plain Python, and of the rest only that they succeed. It spells out the eleven tasks that the list only describes.

**Result: 66.** The script printed 65, as the list's `grep` of the audit log has no pattern. With one it worked by hand, and the script now has it.

| Fails | Why |
|---|---|
| two recursions over flat rows | The rounds would grow with the depth. `nest` is the way |
| `path` of a node 777,777 deep | It would be a scalar of 9 MB. The limit is 100,000 steps |
| `query "*"`, `token create --document` | `collection('*')` and `--documents` do these. A second spelling would only raise the count |
| a source on plain `http` | Workers fetch only `https` and `s3` |
| `diff`, `mv`, `delete node`, `import module`, the original bytes | Not built |
| SQL, backups, container images | Out of scope |

Running them found what reading had not. The first task was thought to work, but `RC_2023-01.zst` names no format, and was read as XML. The command line now looks at the first lines.

| Added | Choice | Not built |
|---|---|---|
| [Inner loops](loops-inside-a-group.md) | joins by owner | |
| `path` | Names as written, so it is a query here. In XML a scan of siblings counts their names; a JSON item's position is a sum | Sorting siblings by parent and name: all records would be one group |
| `random()` | A hash of the element's position, so retries and cuts agree | A seed for each run, which a retry would have to pin |
| `analyze-string` | The parser fuses it with the steps after it | Its tree, and so a match's groups as one row |
| Element constructors | A string, allowed only where nothing can tell it from a node | Nodes outside the document |

**A wrong guess.** Constructors passed their random cases while every attribute lacked its closing quote. The evaluator shares the parser, which wrote that part.
`loops.xml.xq` has answers written by hand, and found it at once.
