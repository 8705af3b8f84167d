# clients12/08: two kinds of timestamp were ordered as text

**Found by** a model testing the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `t >= '2024-06-01 09:00 AM'` left out `01:00 PM` | Only values of another form than the literal's were sought | Beside a literal with a loose hour, all are |
| Times in `Asia/Tokyo` and `Europe/Paris`, or in `GMT+9`, sorted as text | Such a suffix was no zone, so the value passed for a date | It is a zone with only a name, like `EST`. One such zone sorts, and several are refused |

A model testing that found the same with `MSK`, `WIB` and Go's `-0300 -03` (queries12/11). The names that don't end in T are now listed, and Go's form is its offset. Any capitals won't do, since a log line may end in `INFO`.

`GMT+9` gets no offset, since POSIX and Java give it opposite signs. A region's offset would depend on the JDK's tables.

**Cost.** Ingest tries a pattern on a timestamp's suffix of up to 32 bytes that is no offset. Not timed. `=` on a column of several regions is now refused, as with `EST`.

**Left to try.** The same model saw, once each, that `2024/01/05 10:00:00+02` and times with a decimal comma sort as text across zones, and that `distinct-values` keeps one instant from XML and JSON as two. Neither was reproduced or tried.

**Tests.** `regions.jsonl.xq`. The random queries don't draw these forms.
