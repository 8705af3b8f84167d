# clients10/06: one append ended the table on the console's screen

**Found by** a model testing the clients.

**Symptom.** Under `keep 1`, Next and Download gave `NO_SUCH_VERSION` a second after the answer.

**Cause.** The fix of clients9/04 gave holds to the command line and Python, and forgot the console.

**Fix.** It asks with `hold=true`, and renews that every 10 s while a table is shown. It stops after an hour, so that a forgotten tab keeps no files for good.

**Cost.** A catalog write and an audit line for each renewal. A browser that slows a hidden tab's timers lets the hold lapse.

**Test.** "a table on the screen outlasts its version's retention", in a browser. It failed before the fix.
