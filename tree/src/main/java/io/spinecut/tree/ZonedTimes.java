package io.spinecut.tree;

import java.util.List;

/**
 * A column of ISO timestamps as numbers, whatever their zones and decimals. Each value is an
 * instant and one of a few forms.
 */
public interface ZonedTimes {
  /**
   * What a form says of the zone. A time without one counts as UTC.
   *
   * @param offset minutes east of UTC
   */
  record Zone(int offset, boolean isWritten) {}

  /** Seconds since 1970 began in UTC. Every row with a value holds it. */
  Limb instants();

  /** What all of them have between the date and the time of day. */
  byte separator();

  /** The zone of each form. Several may be equal. */
  List<Zone> zones();

  /** Writes the form of each row that has a value, and leaves the others as they are. */
  void forms(int[] into);
}
