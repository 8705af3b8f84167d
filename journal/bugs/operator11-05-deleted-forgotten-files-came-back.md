# operator11/05: forgotten files that an operator deleted came back

**Found by** a model testing the operator's tools. Repairing what a restore has forgotten caused it.

**How it showed.** The manual says to delete such folders by hand. At 30 s for each machine, the healer copied them all back.

**Cause.** It took the deletion for a loss.

**Fix.** If whole folders vanish between two surveys that a worker answers, and its placed files stay, the healer stops repairing that upload. A drain still moves it.

**Cost.** Only the healer's memory has that. If another coordinator takes over midway, the copies come back, and have to be deleted again.

**Test.** `ForgottenFilesTest`.
