# JSON values as keys and cells

**The problem.** A node's value was a string whatever the file said. So 9 sorted after 100, 1 and 1.0 were two groups, the key of
`[1, 2]` was "12", and pandas gave 996 as the greatest of scores that reach 88402. CSV held 200 characters of each value: 1,540 of
1,657 bodies of Stack Exchange posts were cut.

## Where the type lives

The compiler gives every atom one type before the query runs, but a JSON member may change type from record to record.

| Option | Verdict |
|---|---|
| Make a value a number or a string by what the census shows | Not built. What a query means would depend on the other records, and `string(price)` would lose the spelling |
| One alternative for each type, as `if` has | Not built. Most operators refuse alternatives, and the others would be repeated for each |
| Keep the spelling, with a mask for each possible type beside it (`JsonTypes`) | Chosen. With one type in the census every mask is a constant. Otherwise masks travel in the same pass as the text |

Sinks already took a field of several cases, so `Fields.key` gives one for each type. A key forgets the spelling, but some sets only
carry a value, as for `$p[1]/price` in a group. `Tagging` sends those as a string that starts with a digit for the type.

Null is the empty sequence as a key, so null and missing are one group, as in SQL. An array or an object as a key or a cell is an
error, and as a listed node it shows no text. That loses a preview, but "123" for `[1, 2, 3]` in a CSV file is a plausible wrong number.

## Keeping it cheap

CPU ms for the first ten rows of 2 million flat records (193 MB), in one process on two threads, the best of 8 or 10 runs. Each
pair ran side by side on a shared 32-core VM with a load of 20 to 60, and a repeat differs by a third. Release 0efdcc4 compares strings,
and so gives wrong answers. No query gained a superstep.

| Key | First try: release, typed | Final: release, typed |
|---|---|---|
| group by 5,000 strings (the control) | 380, 380 | 350, 310 |
| group by 1,000 integers | 320, 320 | 290, 260 |
| group by 200,000 integers | 1,110, 1,620 | 1,040, 1,450 |
| group by 200,000 IDs of 19 digits | 1,640, 3,590 | 1,470, 1,830 |
| group by a Boolean | 90, 150 | 90, 130 |
| order by 200,000 integers | 280, 180 | 300, 300 |
| order by IDs of 19 digits | 190, 990 | 190, 310 |
| order by a Boolean | 80, 290 | 90, 140 |
| order by numbers and nulls | 130, 170 | 130, 160 |
| order by numbers and strings | 190, 310 | 180, 270 |
| distinct IDs of 19 digits | 1,220, 3,050 | 1,300, 1,360 |

- The first try sorted by stored numbers, as `number()` does. That is the fastest for small integers, but made a `BigDecimal` for
  each 64-bit ID. Comparing spellings (`PlainNumerals`) gives up the gain and has no such cliff. A number with an exponent is
  never ruled out early, so a column of those is slow to rank.
- A cell is parsed only on the rows of the page, and a key once for each dictionary code (`Field.NumeralCase`).
- IDs in a narrow range all tied on the 39 bits by which groups are first sorted, and the ties were parsed again at every comparison.
  Now the bits that all numbers share are dropped, and ties compare as text.
- A top ten ruled out rows only by the first case of its key. Now it does so for each type, and for rows without a key.

Grouping by many numbers still costs up to 1.4 times what strings did, and Booleans 1.5 times. A stored number is printed and read
back, and a Boolean is a test on text. Typed columns would end both. Numbers have since gone that way: see [keys-as-words.md](keys-as-words.md).

## Whole values

Giving every node its whole attributes would fill the 4 million characters of a sorted page with a thousand posts. So a page asks
for them (`Page.whole`), and the first page that is recorded under a query's ID stays as it was. A client fetches it again only if it
shows a cut value, or a node within a row. All 1,657 bodies now equal what Python's ElementTree reads, in CSV and in JSON Lines.
