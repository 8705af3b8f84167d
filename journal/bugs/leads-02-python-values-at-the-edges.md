# leads/02: three values that the Python client mishandled

**Found by** a model testing the clients, which saw each once.

| Value | Showed as | Cause | Now |
|---|---|---|---|
| a `Fraction` as a parameter | `decimal.InvalidOperation` | it is a `Real`, but prints as `3/8` | sent exactly; a `ValueError` that names it if no decimal equals it |
| an ingest's `id` outside Latin-1 | `UnicodeEncodeError` | it goes in a header | `BAD_NAME`, as for any other bad ID |
| the scalar -2^63 in a frame | dtype `object` | the range was taken as symmetric | `int64` |

A fourth lead, that `frame` rounds long whole numbers beside a NaN, is what the manual's table says, and `decimals=True` keeps them. A change was written and dropped, since it altered a documented dtype.

**Cost.** None.

**Tests.** `test_a_fraction_is_sent_exactly_or_not_at_all`, `test_an_id_that_no_header_can_carry…` and `test_a_scalar_and_no_rows`.
