package io.spinecut.cluster.catalog;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Stream;

/** Where a process looks for the voters: those in its settings, and those that it has heard of. */
public final class VoterAddresses {
  private final List<String> configured;
  private final Set<String> known;
  private volatile List<String> seats = List.of();

  public VoterAddresses(List<String> configured) {
    this.configured = List.copyOf(configured);
    known = new CopyOnWriteArraySet<>(configured);
  }

  /** Every address that has had a voter, since any list of them may be out of date. */
  public Set<String> known() {
    return known;
  }

  /** The voters that a leader last named. */
  public List<String> seats() {
    return seats;
  }

  /** Takes the word of any node of this cluster. */
  public void hearOf(Collection<String> addresses) {
    known.addAll(addresses);
  }

  void hearFromLeader(List<String> addresses) {
    if (!addresses.isEmpty() && !addresses.equals(seats)) {
      hearOf(addresses);
      seats = addresses;
    }
  }

  /** The settings and the seats, without machines that have come and gone since. */
  List<String> likely() {
    return Stream.concat(configured.stream(), seats.stream()).distinct().toList();
  }
}
