# Users' recursive functions

**The problem.** A plain recursive function must run on a 300-million-level chain in parallel, so the
compiler has to find a constant-size form of "this node, with one child unknown".

## The form

A node has a few *totals* over its children, and gives its parent a *term* for each. If every term is
linear in the totals over one semiring, a node is a small matrix whose cells are ordinary columns, made by
the ordinary vectorized operators from anything that doesn't recurse. So the recursive kernel knows nothing
about XPath, and is the same for all queries with the same pattern of non-zero cells.

- Min-plus is max-plus negated, so the compiler carries a sign and there is one kernel.
- An absent value is minus infinity, which is right for `+` and `max`. It is wrong for `sum`, which skips
  an absent term: that isn't linear. So presence is solved first, as a Boolean recursion if it has to be,
  and then gates the coefficients.
- Booleans aren't restricted to the Boolean semiring. With at most four totals, a truth table fits in a long,
  and any function will do, NOT and XOR included.
- `f($n/left) + f($n/right)` has degree two in the totals, yet is linear in each child. Sums over children
  that are provably different are merged into one total. In JSON both sums first go to the same array, so a row that is in
  both gives the product of its two terms, and the merge is tried again one level down. A sum that meets itself is refused.

## The kernel

We considered finding a spine's matrix by running the plain kernel on basis vectors. That repeats the spine
once for each total, so a chain could never be within twice a balanced tree. We generate the loop instead,
with `java.lang.classfile`: unrolled over totals and cells, with the spine's matrix in local variables.

That was still the top of the profile on a JSON caterpillar, at 44% of Q6: the path `c/_` doubles the totals
to four, and a spine row then updates 20 cells. Two changes followed:

- Leaves that give nothing aren't visited. In JSON they are most rows.
- Products of max-plus matrices soon have rank one. After 256 rows we test whether the columns differ only
  by constants, and from then on carry two columns, however many totals there are.

The second is an observation, not a guarantee: a fold whose columns never run parallel pays for all of them.

With more than two totals, rows are also sorted into *kinds* by which of their cells are zero, and each kind has its own code.
After [leaving out the arrays](scans-by-words.md#numbers) we asked whether that still pays. Time without kinds ÷ time with them, on
16 MB of JSON, with both builds taking turns in one JVM:

| | Random | Caterpillar | Chain |
|---|---|---|---|
| Q6, heaviest path, vertex cover and diameter of the root | 1.00 to 1.03 | 0.97 to 1.03 | 1.01 to 1.02 |
| Q6 of every item | 0.99 | 1.09 | 1.09 |
| vertex cover of every item | 0.92 | 1.06 | 1.14 |

Only a summary can leave the arrays out, so kinds stay for folds that are read on every item of a deep document. The gain is small.

## What we could not admit

| Recursion | Why |
|---|---|
| `2 * sum($n/*/f(.))`, or a child's result used twice | the result has as many digits as the chain has levels |
| a variable multiplier, or division | the same, and rounding would depend on the cut |
| `max` and `min` together, as in minimax | a spine is then a clamp, which does compose, but not as a matrix over one semiring. It would be a third kind of fold |
| comparing a recursive number to choose a branch | a spine becomes a step function with a step for each level |
| a diameter that recurses on heights and diameters in one cycle | two results of one child are added. As two functions, one calling the other, it is accepted |
| an accumulating argument | it is a downward scan, which `ancestor::` already gives |
| `f($n/*[1]) + f($n/*[last()])` | an only child is both, and counts twice at every level of a chain |
| `f($n/*[@side = 'l']) + f($n/*[@side = 'r'])` | it is linear, but masks know only of names, positions and negation that two sets differ. One sum with an `if` is accepted |

NaN inside a recursion is an error. Carrying it would take a Boolean recursion beside every numeric one,
even on clean data, since a blank value is NaN under `+`.

## Errors only where the recursion goes

A fold is worked out on every node, so its errors have to be limited to those that a plain recursion would visit. At first that was
"below the call, and on the path of some recursive call", which failed on a bad value under a branch where the recursion had stopped.

| Way | Verdict |
|---|---|
| Carry "has failed" up with the value | the error must name the earliest node, so that is a second fold beside each, on clean data too |
| One scan down: is the nearest ancestor that no call leads to the start? | exact for one function and one step. Two functions that alternate need a state |
| Read the calls off the terms and formulas | those are simplified and reordered, and have forgotten which operand guards which |
| **Note each call's live rows as the body is read, and make a [walk](walking-any-path.md) of them** | chosen. A state is a function and a number of levels below its node |

A Boolean result may guard a call, as in `f(left) and f(right)`, so those bodies are read once more when the results are known.
A walk costs an object for each node, but it runs only if some node of the document would fail.
