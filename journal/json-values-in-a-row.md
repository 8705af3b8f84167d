# JSON values in a row

JSON Lines was read by the letter: one value on each line. But `jq` without `-c` writes indented values, and loggers write `}{`.
As `.json` such a file was refused with "give --format jsonl", and as `jsonl` with "give --format json".

The strict rule had bought one thing: any line feed was a sure place for an uploader to start, at depth 0.

## Where to start in mid-file

| Rule | Fails on |
|---|---|
| after any line feed | indented values: nearly every guess is refuted, and the file goes by one connection |
| a bracket in the first column | indent 0, and glued values |
| the guess for plain JSON, with unknown depth | every file: the slice closes the outermost value without knowing it |
| **a value that follows a value** | values separated by commas |

Inside brackets a value follows only a comma, a colon or an opening bracket. So in a well-formed file, a value that follows anything
else is at depth 0. After a line feed that is certain, since no string holds one. Without one it rests on the usual guess at which quotes
open strings. `DifferentialTest` has 15 mixes of separator and indent in which no guess is refuted. With commas between the values,
guesses are refuted and their ranges sent again: right, but not in parallel.

## What stays refused

"However they are separated" would make `1,200` two numbers and `2024-11-12` three. So a number or literal must be followed by white
space, a quote or a bracket, and a comma counts as a separator only before white space or an opening bracket. Both rules look only
ahead, so no lexical state was added. A record that is cut short is still always refused, since its brackets never close, but the place
named may now be on a later line.

`NaN` and `Infinity` stay refused, with the cause. Numbers are exact decimals, so each would have to become null or a string without
the user's word. References to control characters stay refused too, as XML 1.0 requires.

## Long keys

A slice that starts inside an outer container doesn't know its kind, and takes a string over 16 KiB for an array's item. If that was wrong,
sealing found "an object is open", and the tokenizer used the same words so that cuts wouldn't matter. Looking for the colon doesn't work,
as it may be several slices later. Now a slice reports where it made that assumption, and a mismatch there is worded as the limit.

## zstd's long window

`--long=31` asks for 2 GiB outside the heap. Reserving that up front would refuse a 4 KB file on a small coordinator, though untouched pages cost
nothing. So the window is charged as it fills, up to what the first frame declares. xz had the same hole on the heap, where a few dictionaries
of 64 MiB would end a coordinator: it is now charged when the decoder asks for the array.
