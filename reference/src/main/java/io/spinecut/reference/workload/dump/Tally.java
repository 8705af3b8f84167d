package io.spinecut.reference.workload.dump;

/** What one thread has found for a form of query. Blocks may come in any order. */
interface Tally {
  /** Takes in what another thread found, in a tally that was made in the same way. */
  void absorb(Tally other);
}
