# clients4/01: a scalar date was a string in Python's frames and Arrow

**Found by** a model testing the clients.

**How it showed.** `frame` of `max(//a/xs:date(@d))` had the dtype `object`, where a table of that value has `datetime64`. An empty scalar's Arrow column had the type `null`.

**Cause.** Python builds a scalar's table itself, and the API said only `string`.

**Fix.** The reply to such a scalar also has `columnType`, from the code that types a stored column. The text can't tell: a string may look like a date.

**Left.** A scalar that can be a date or a string of another kind, by a condition, stays a string. So does one that an earlier release answered.

**Cost.** One more field in the recorded answer and in the reply, which earlier releases ignore.

**Test.** `test_a_scalar_date_has_the_type_of_its_column`.
