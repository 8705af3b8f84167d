package io.spinecut.query.exchange;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.SentRows;
import io.spinecut.query.wire.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One table's {@linkplain Traffic hop}, as the driver sees it. A band is a set of the tasks that
 * made the table, wherever their lots are by now, so a {@link Forwarder} that runs again gathers
 * the same rows.
 */
public final class Forwarding {
  /** About how many groups a holder merges a whole band into, or 0 if it doesn't. */
  final long mergedGroups;

  private final Spread table;
  private final List<List<Integer>> bands = new ArrayList<>();
  private final List<Buckets> ranges = new ArrayList<>();
  private @Nullable Lots lots;
  private int firstTask;

  Forwarding(Spread table, Traffic.Hop hop, int readers, long mergedGroups) {
    this.table = table;
    this.mergedGroups = mergedGroups;
    cutIntoBands(hop.bands());
    // No partition lies in two ranges.
    for (int range = 0, from = 0; range < hop.ranges(); range++) {
      int last = (int) ((range + 1L) * readers / hop.ranges()) - 1;
      ranges.add(new Buckets(from, Buckets.partition(last, readers).to()));
      from = ranges.getLast().to();
    }
  }

  /** Of about equal bytes, and each on as few holders as can be. */
  private void cutIntoBands(int count) {
    List<Lots.Slot> slots =
        table.made().slots().sorted(Comparator.comparing(Lots.Slot::holder)).toList();
    double total = slots.stream().mapToLong(Lots.Slot::bytes).sum();
    long before = 0;
    for (Lots.Slot slot : slots) {
      if (before >= total * bands.size() / count) {
        bands.add(new ArrayList<>());
      }
      bands.getLast().add(slot.task());
      before += slot.bytes();
    }
  }

  /** The lots that its tasks fetch. */
  public Lots source() {
    return table.made();
  }

  /** The lots that they make. */
  public Lots lots() {
    return requireNonNull(lots);
  }

  /** Gives its tasks the numbers from one on, and the record for their lots. */
  public void start(int firstTask, Lots lots) {
    this.firstTask = firstTask;
    this.lots = lots;
  }

  public int tasks() {
    return bands.size() * ranges.size();
  }

  /** A task's place among the workers, which is that of the partitions that read its range. */
  public double place(int task) {
    return (task - firstTask + 0.5) / tasks();
  }

  /** All its tasks have counted. */
  public void finish() {
    table.forwardedBy(this);
  }

  /** What a {@link Forwarder} reads, by task. It holds until a lot is lost. */
  public IntFunction<byte[]> inputs(UnaryOperator<String> addresses) {
    var sizes = new Inputs.Sizes(0, table.mergedByAHolder(), ranges.size(), 1);
    Map<Integer, Lots.Holders> listed = new HashMap<>();
    return task -> {
      Lots.Holders band =
          listed.computeIfAbsent(
              (task - firstTask) % bands.size(),
              at -> source().list(bands.get(at), Buckets.ALL, addresses));
      Buckets range = ranges.get((task - firstTask) / bands.size());
      return Wire.encode(out -> {
        Wire.writeLong(out, table.sink);
        Inputs.write(range, sizes, SentRows.none(), List.of(band), out);
      });
    };
  }

  /** Where each range's rows are. */
  List<Lots.Holders> listRanges(UnaryOperator<String> addresses) {
    List<Lots.Holders> listed = new ArrayList<>();
    for (Buckets range : ranges) {
      int first = firstTask + listed.size() * bands.size();
      List<Integer> tasks = IntStream.range(first, first + bands.size()).boxed().toList();
      listed.add(lots().list(tasks, range, addresses));
    }
    return listed;
  }
}
