# k/12: a widened `float32` of few digits can match nothing

**Found** by a model that listed what the journal had left open. pandas hands out the `float32` 1234567.9 as the plain float 1234567.875.

**No fix is possible in the client.** That is the very object that a program gets by typing 1234567.875, which has to be sent as it is. Refusing every float that a `float32` prints shorter would refuse the amount 1048576.25.
A column, a NumPy scalar and a `Decimal` keep their meaning.

**Test.** `test_a_widened_float_of_few_digits_goes_as_it_is`. The manual lists this as a limit.
