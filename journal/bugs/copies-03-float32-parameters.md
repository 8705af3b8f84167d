# copies/03: most float32 columns still matched nothing as a parameter

**Found by** a model trying to break the fix for seen/03.

**How it showed.** A nullable, Arrow or index column of float32 still sent 0.1 as 0.10000000149011612. Worse, that fix rounded a whole float32, 123456792, to its shortest digits.

**Cause.** It went by two names of NumPy's types, and printed every value.

**Fix.** Anything that can be a NumPy array is judged as one, whatever library made it. Whole values are sent exactly.

**Cost.** None.

**Test.** `test_a_short_float_is_sent_as_it_prints`.
