package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.IdSpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The times in the IDs that a catalog has taken, as a few spans. Where there are too many, short
 * gaps are closed. Failing that, the oldest span is dropped if it is past, since a restore's own
 * time bars it, and else the one that is furthest ahead, which is least likely to be from a clock.
 */
public final class IdSpans {
  private static final Pattern UUID_VERSION_7 =
      Pattern.compile("(?i)[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  /** So many for the latest epoch, and so many for all before it, fit in a witness's sector. */
  private static final int MOST = 8;

  /** A gap that is closed bars new IDs for as long, once a restored catalog's time reaches it. */
  private static final long LONGEST_GAP_MILLIS = 60_000;

  private IdSpans() {}

  /** When the ID was made, by its maker's clock, or 0 if it doesn't say. */
  public static long timeIn(String id) {
    return UUID_VERSION_7.matcher(id).matches()
        ? UUID.fromString(id).getMostSignificantBits() >>> 16
        : 0;
  }

  public static IdSpan of(long epoch, long time) {
    return IdSpan.newBuilder().setEpoch(epoch).setFirst(time).setLast(time).build();
  }

  public static List<IdSpan> union(List<IdSpan> some, List<IdSpan> others, long wallMillis) {
    List<IdSpan> all = Stream.concat(some.stream(), others.stream()).toList();
    long latest = all.stream().mapToLong(IdSpan::getEpoch).max().orElse(0);
    List<IdSpan> union = new ArrayList<>(joined(before(latest, all), wallMillis));
    union.addAll(
        joined(all.stream().filter(span -> span.getEpoch() == latest).toList(), wallMillis));
    return List.copyOf(union);
  }

  /** The spans of earlier epochs, which need not be told apart. */
  static List<IdSpan> before(long epoch, List<IdSpan> spans) {
    return spans.stream()
        .filter(span -> span.getEpoch() < epoch)
        .map(span -> span.toBuilder().clearEpoch().build())
        .toList();
  }

  static boolean covers(List<IdSpan> spans, IdSpan part) {
    return spans.stream()
        .anyMatch(span -> span.getFirst() <= part.getFirst() && part.getLast() <= span.getLast());
  }

  private static List<IdSpan> joined(List<IdSpan> spans, long wallMillis) {
    List<IdSpan> apart = new ArrayList<>();
    for (IdSpan span : spans.stream().sorted(Comparator.comparingLong(IdSpan::getFirst)).toList()) {
      if (!apart.isEmpty() && span.getFirst() <= apart.getLast().getLast()) {
        apart.add(join(apart.removeLast(), span));
      } else {
        apart.add(span);
      }
    }
    while (apart.size() > MOST) {
      int best = 1;
      for (int next = 2; next < apart.size(); next++) {
        if (gapBefore(apart, next) < gapBefore(apart, best)) {
          best = next;
        }
      }
      if (gapBefore(apart, best) <= LONGEST_GAP_MILLIS) {
        apart.set(best - 1, join(apart.get(best - 1), apart.remove(best)));
      } else if (apart.getFirst().getLast() < wallMillis) {
        apart.removeFirst();
      } else {
        apart.removeLast();
      }
    }
    return apart;
  }

  private static long gapBefore(List<IdSpan> apart, int next) {
    return apart.get(next).getFirst() - apart.get(next - 1).getLast();
  }

  private static IdSpan join(IdSpan first, IdSpan second) {
    return first.toBuilder().setLast(Math.max(first.getLast(), second.getLast())).build();
  }
}
