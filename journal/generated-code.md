# Column kernels, or code generated for each query

## The problem

The engine runs one operator at a time over a tile's arrays. Q3 unpacks the weights, sums over ancestors, adds each row's
own weight and takes a masked maximum: four loops where one would do. A generated loop avoids the arrays in between. But
the busy hour never repeats a text, so generated code may always be new to the JIT.

## What was built

`./spinecut bench designs generated-code --megabytes 1000,125,32 --runs 5`

Q1, Q3 and Q5 are written by hand as fused loops over the real tiles. They use the engine's vector decoders and filters,
and Q5 reads the data twice, as the engine does. For each query text, `java.lang.classfile` copies the template with the
query's constants folded in, and loads it as a new class.

This is the best case for generation, and not a compiler. The loops know that every `w` is a small integer. They don't
parse the query, check for errors or overflow, or make summaries: a tile hands its boundary straight to the next. The
kernels' column includes all of that.

## Results

Median CPU milliseconds of one thread, on a busy 32-core AMD EPYC VM, with the designs alternating and every answer
checked. Each cell gives balanced / random / caterpillar XML. The size is one core's share of a document.

| MB | Query | Kernels | Generated, first run | Generated, second run | One class for all texts |
|---|---|---|---|---|---|
| 1,000 | Q1 | 159 / 121 / 138 | 117 / 138 / 141 | 101 / 106 / 129 | 105 / 114 / 127 |
| 1,000 | Q3 | 268 / 265 / 253 | 210 / 208 / 136 | 195 / 136 / 129 | 175 / 135 / 129 |
| 1,000 | Q5 | 258 / 372 / 325 | 270 / 313 / 296 | 230 / 268 / 263 | 224 / 288 / 287 |
| 125 | Q1 | 18 / 14 / 18 | 22 / 28 / 24 | 12 / 15 / 13 | 11 / 12 / 14 |
| 125 | Q3 | 26 / 22 / 27 | 26 / 24 / 31 | 15 / 14 / 16 | 15 / 13 / 13 |
| 125 | Q5 | 44 / 52 / 53 | 42 / 54 / 60 | 26 / 28 / 45 | 33 / 36 / 41 |
| 32 | Q1 | 7 / 5 / 8 | 13 / 14 / 17 | 6 / 4 / 10 | 3 / 3 / 4 |
| 32 | Q3 | 8 / 8 / 13 | 11 / 9 / 17 | 8 / 7 / 11 | 4 / 3 / 5 |
| 32 | Q5 | 12 / 11 / 18 | 20 / 20 / 29 | 14 / 11 / 19 | 10 / 9 / 13 |

The JIT's threads worked for up to 51 ms more during a first run, which the table leaves out. Every worker would pay that.

- **Generated code wins on Q3 at the target size**, even on its first run: by 1.3 to 1.9 times at 1 GB a core. Q1 and Q5
  are about level there. We had expected the JIT's warm-up to decide the matter, and it doesn't: it adds 10 to 20 ms
  at 125 MB, and at 1 GB it is hard to tell from the noise.
- At 125 MB a core the first run ties or loses, and at 32 MB it loses by up to 2.6 times.
- Folding constants in bought nothing. One warm class that takes them as fields was as fast. A cache keyed by a query's
  form would so remove the warm-up, though this workload, with eleven forms, flatters that idea.

## What the kernels took from it

In a first round the warm fused loops were 2.3 to 2.4 times as fast as the kernels on Q3, and 1.3 to 1.7 on Q5. A profile
of Q3 put 42% in the sum over ancestors, which went through a list of rows even when it visited all of them. A plain loop
for that case took 16 to 42% off Q3 and 15 to 35% off Q5 (four shapes of 128 MB, old and new alternating in one process).
The table above is with that loop. Adding the row's own weight, finding the spine and the masked maximum were each about
5% of that profile, and are what fusing still saves.

## Why the kernels stay

The gain that is left is at most about two times, on one class, for a best-case rival. A real generator would need a second
implementation of every operator, with wide numbers, errors and boundary guesses, each able to give a wrong answer. If Q3
comes to matter, one more fused kernel is the cheaper way to its gain.

Not measured: JSON, folds, text and groups, where the slowest queries are; generated vector code; and a cluster, where all
of a worker's threads would run the new class cold at once.
