# Rules too fine for the manual

**Problem.** The manual stated every corner of every rule, and a newcomer couldn't tell the rule from its exceptions. Most corners end in an error whose message explains them.
So the manual keeps the rule, and this entry keeps the corners as they were decided, for whoever changes that code.

## Misleading strings

| The use | The strings that reach it | Write |
|---|---|---|
| a sort key, or `<` and the like against a node or a literal | all spell numbers, which differ in their count of digits or have a minus sign or an exponent | `number(x)` |
| `<` and the like against a quoted number | one spells a number of another shape, even among words | `number(x)`, and no quotes |
| a key to group by, or `distinct-values` | one is an amount such as `1,000` beside a JSON number, or spells a Boolean beside a JSON one | `number(replace(…))`; `lower-case(x)` |
| a key to sort or group by, or `distinct-values` | one spells a number, and another value is a JSON number. Values from XML count as strings here | `number(x)`, or `x/number(.)` in a path |
| a sort key, or `<` and the like | timestamps differ in their zone, or in a space for the `T`. A literal counts, but one without a zone suits any single zone | `xs:dateTime(x)`, on both sides |
| the same | all are dates of mail, HTTP or Twitter, or are dates with signed years that text would misorder | `parse-ietf-date(x)`; the year as a number |
| the same | all are dates, and one has its year last or a part unpadded, as `12/31/2019` and `2024/1/5` do | a number made of its parts, as the message shows |
| the same | all are days with a named month, such as `5 Jan 2024` | `parse-ietf-date`, as the message shows |
| the same | all are numbers of unlike shape, some with a currency, `%`, grouped digits or a decimal comma. In a sort, JSON numbers count too, and so does `-Infinity` beside them | `number(replace(…))`, as the message shows |
| the same | times have an unpadded hour, or AM and PM | a `replace`, as the message shows |
| `=` and `!=`, against a node or any string | a timestamp meets a date, or a zone is in doubt: a name such as `EST` or `Asia/Tokyo` beside another zone, or none beside an offset. Against a string, no zone passes for UTC. A timestamp among words that aren't all dates or timestamps is just unequal to a date | `substring(x, 1, 10)` for the day, or `xs:dateTime` on both sides |
| `<` and the like against a literal that begins as an ISO date, such as `'2024-06'` | one doesn't begin so, or is a Boolean | as the message says for that value |
| the same against a date of another form, such as `'2024/06/01'` or `'20240601'` | all begin as ISO dates | `'2024-06-01'` |

Only the values that reach one place in the query count, so a filter before it can leave out odd ones. `N/A`, `NA`, `NaN`, `null`, `none`, `unknown`, `\N`, `TBD`, `-`, `?` and the like, in any case, don't make a text of the numbers or dates beside them. Null and blank values never
count, and are missing beside a literal that is a date or a year. A literal date alone stands for the moment before that day's first, on each timestamp's own clock, so end a range with `<` and the next day. Against a literal
timestamp, a timestamp or a date compares by its clock, so `…:00.000Z` and `…:00+00:00` tie with `…:00Z`. So do timestamps of one zone in a sort, and between two nodes.
Timestamps of one instant are equal, whatever their offsets, and are one key, which shows the least of their spellings. Such keys come in the order of that text, so group by `xs:dateTime(x)` for the order of time. That takes a pass more where they aren't all written alike. `2024-06-01 09:00-12:00` may be a span, and goes by its text.
For `=` and `!=`, a JSON timestamp meets any string by its instant, words and XML values too. Only what `string(x)` gives, or `xs:string` of a node, is met as text: in a variable, as a key or among distinct values as well.
For `<` and the like, an XML timestamp counts as a JSON one beside that, and a literal stays one in a list, out of an `if`, and joined to other literals by `||`. Any other string is ordered as text.

The strings `True`, `TRUE`, `False` and `FALSE`, which spreadsheets and pandas write, are refused beside a Boolean: write `lower-case(ok) = 'true'`. So are `true` and `false` beside a node that is one, and beside `true()` or `false()` if none of the values is a Boolean.

| The use | Is refused on |
|---|---|
| a sort key, or `<` and the like against anything but a whole number | a text such as `3.9`, `2.0rc1` or `v10`. In a comparison, a JSON number such as 3.9 too |
| `min`, `max`, a quantile, or a sort of JSON numbers | a numeral with two digits or more after its point |
| `=` or `!=` against 3.1 | the JSON string `3.10` |

Groups and distinct values come in text order until you sort them. Those of a wildcard or of `text()` may no longer know their name, and then sort without the refusal.

## Members, arrays and errors

`[paid]` tests whether the member exists. Where it is a JSON `false` or `null`, or a string such as `False`, that is ambiguous, and a `TYPE_ERROR`. The same goes for `.`, a variable,
and every other place for a condition, such as `not`, `if` and `where`. `exists`, `empty`, `*`, `_`, a `self::` step and a step with a predicate always test existence.

- A member is named by its key, or by `*[name() = 'a key']`, and stays so in a variable or an argument. `*` names none. One item counts as a member where it has a position, so write `ring/_[1]/_[2]` for `ring/_[1][2]`. Among repeated keys that hold arrays, `*[self::at][2]` is the second.
- A position among many members, as in `(//at)[2]` or `ancestor::replies[1]`, counts them as usual. Past 1 it is refused where a path from the root, a search such as `(.//at)` or a union of members has only one node, an array; `[position() = 2]` counts members there too.
- `line/qty` and `line/_/qty` are accepted where each is the other's half, from the same start, in a union, a list, an `if`, a condition or a sum.

A `let` fails only where it is used, so past the conditions of any `where`, `if`, `and` or `or` before each use. A loop, a path or a predicate uses it only if some item comes to that use,
but a `group by` in between always does. A sort that is only counted or summed doesn't fail, through a variable either. Neither holds in a query with `random()`, or where testing those conditions first would be past the limits or refused.

The first equality, and each condition on one side before it, is evaluated on all of that side's items, and can fail there. So a word in that key fails if the key is a number anywhere on the other side. For such ids, write `string(a) = string(b) and a != ''`.
What follows an equality after `and` can fail only on the items that it pairs. Two loops that only a later equality links to the first are filtered before it.

- A median or quantile takes one pass for small integers and for groups of up to 1,000 numbers of up to 16 digits, and otherwise usually two. It takes more, up to five, where
  the numbers close to it are too many to list: past some hundreds of millions in one group, or in a dense crowd among widely spread ones. All quantiles of the same values share the first pass.
- The first 512 or more rows of a sorted result take one pass more than the first ten, which finds a bound in a sample, unless the result has only a few rows.
- A top ten on some GB or more takes one short round that `explain` doesn't show, in which a few chunks find a cutoff for the rest.
- Ordering JSON strings takes no check where the census shows that they have one form. Otherwise, and on a version whose census lacks
  those forms, the same pass reads each value, except in tiles of words or of timestamps written alike.
- A search for four or more characters without a space skips most prose that lacks them, after a change of case, `normalize-space` or `concat` with a separator too. A shorter one reads it all.

A loop keeps the order and the repeats of what it goes through. Each path of a list such as `($n/b, $n/a)` takes its own totals if the
items are numbered, or if they are summed and may have the same name.

## Formats

The JDK's parser reads the declarations, and departs from
XML 1.0 (fifth edition) in these ways:

- In a DTD of over a million characters, or where a character reference spells them, names follow the fourth edition,
  which lacks scripts such as Ethiopic. A parameter entity may not then hold a character beyond U+FFFF.
- A parameter entity that is undeclared, or that the document declares as external, counts as empty, and later declarations still apply.
- A DTD is refused if a general entity's value has white space at the start of a parameter entity,
  or after an empty one. Write `&#32;` in the outer value instead.
- `standalone="yes"` changes nothing, and a missing space after a default in `<!ATTLIST` is accepted.

- In JSON Lines a value may span lines. Between two values there may be nothing, white space, RFC 7464's record separator, a byte-order mark, or a
  comma that white space or an opening bracket follows. So `1,200` is refused, and so is `2024-11-12`. A second value in a
  `.json` file is refused with a pointer to `--format jsonl`.
- A DTD's declarations of attributes, times the most for one element, may come to 200 million.
- Offsets of errors in GBK and EUC-JP may be a little low.

| Case | Result |
|---|---|
| declares a Macintosh set that Apple revised for the euro | `x-mac-cyrillic` and its like, `MacCyrillic`, `MacGreek`, `MacIceland`, `MacCroatian` and `MacTurkish` have the later tables. Java's own names, such as `x-MacCyrillic`, `MacUkraine` and `MacRomania`, have the earlier ones, which Java writes |
| declares Shift_JIS, EUC-JP, EUC-KR, GB2312, GBK, Big5, TIS-620 or cp874 | read as browsers read it, with the vendors' additions such as `①`. Where iconv and Python both write another character for a code, it is theirs: `〜‖−¢£¬` in the Japanese sets, `・―` in GB2312, and eleven signs in Big5-HKSCS. For Windows' readings, declare `windows-31j`, `GBK` or `Big5`. Python writes kana and eleven signs in Big5 with codes that browsers read as other characters, so save such text as UTF-8. A stored version keeps its characters: if 0.3.0 misread them, ingest it again |

## Stored answers

`query --into` stores the rows as JSON Lines: each is an object with a member for each column, or the bare value if there is one column. A JSON node is its value, and a listed attribute or text is a string. An XML element that the answer has as a node, in a row or among other items, is the string that `serialize` gives. So is a column of loops' items, a join's partners or ancestors, if any has attributes or children.
A field such as `$p/title` is its text. It is XML only where its column has children or attributes and no text of its own, as `$p/address` may. `string` and `serialize` ask for either form.
A list of XML elements stays XML: each is whole, in the query's order, under a copy of the source's root. An answer without rows leaves the root empty, and one that is a single value is refused with `NOT_A_TABLE`.
The query decides the format. The rows do only if it may give XML elements as well as other nodes, as `node()` may.

A column's type follows from the query and from what its names hold in the whole document, so an empty result has the same types. A quotient has 18 places. The rows decide only where a value wouldn't fit otherwise:
for a NaN, a whole number past 64 bits, a quotient under 0.0001, a fraction of a second or from a computed string, a time with no zone or a date with one, a name with values of several types, an XML node, or a fraction in a version that an earlier release stored.
