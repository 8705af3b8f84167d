# k/10: three things are left out without an error

**Found** by a model that listed what the manual had left open. All three are open. Each was studied, and no fix was built.

| What is left out | What stands in the way |
|---|---|
| The attributes of an append's root | The target may have others of the same names, and its children would change if they got them. A refusal would stop daily files such as `<feed day="2">`, which 0.4.0 takes |
| A whole record after the damage on a line, which is reported as skipped | In `{"a":{"a":2}` nothing tells a second record from a member of the cut one. Keeping it could store a record that nobody wrote |
| Namespace declarations, by `serialize` | It can be fixed. It needs a scan that carries the ancestors' declarations down, and a place for them in a `Recording`. `nest` and `--into` read rows by `serialize`, and must not repeat them on each |

**Tests.** Three in `TablesTest`, which are expected to fail.
