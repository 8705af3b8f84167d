# doors2/05: `--skip-last 1` kept the totals

**Found by** a tester of the fix of doors/10. A line of tabs below `Total` now counted, so it alone was cut, and sums doubled. A last line of Ctrl-Z did the same in 0.6.0.

**Cause.** Any `--skip-last` switched the search for totals off.

**Fix.** Only `0` does, or a cut that begins with totals. The advice counts from the file's real end.

**Cost.** The command that 0.6.0 took now stops, and names `--skip-last 2`. A row of totals can't be kept while a footer below it is cut.

**Beside it.** Under `--decimal ,`, one address such as `192.168.001.010` passed for a plain amount, and switched off the stop for its column. It now settles nothing.

**Tests.** `TableDoubtsTest.totalsAboveWhatIsCutAreNoRow` and `thePointsOfAddressesAndVersionsGroupNoDigits`.
