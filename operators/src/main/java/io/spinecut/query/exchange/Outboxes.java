package io.spinecut.query.exchange;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.group.GroupHashes;
import io.spinecut.query.group.GroupRows;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Threshold;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one worker's tasks of one superstep, which tables go to the driver and which stay.
 * Few groups go, since the driver merges them in less time than another round would take.
 */
public final class Outboxes {
  /**
   * A small table stays in the cache, and its arrays are no burden on the collector. But one may be
   * this many times as large if it has few groups, or if it takes the same keys again and again.
   */
  private static final int LARGER = 8;

  /** The first groups, up to one in so many of those that may go, aren't worth hashing. */
  private static final int UNHASHED = 8;

  /** Where a thread writes its runs, which the store copies. */
  private static final ThreadLocal<byte[]> RUN_ROOM = ThreadLocal.withInitial(() -> new byte[0]);

  private static final int MOST_RUN_ROOM = 1 << 20;

  /** What the tasks have made of one sink so far. */
  private static final class Seen {
    final KeySketch sketch = new KeySketch();
    final AtomicLong groups = new AtomicLong();
    final AtomicLong footprint = new AtomicLong();
    volatile boolean many;

    /** How many groups the tasks have kept, and whether they are to make larger runs. */
    long kept;

    volatile boolean larger;
  }

  private final @Nullable Ticket ticket;
  private final @Nullable Site site;
  private final Map<Partitioned, Integer> lastSizes = new ConcurrentHashMap<>();
  private final Map<Integer, Seen> seen = new ConcurrentHashMap<>();

  /** A process that is no site returns all of its groups. */
  public Outboxes(@Nullable Ticket ticket, @Nullable Site site) {
    this.ticket = ticket;
    this.site = site;
  }

  /** Whether an output ends in receipts. */
  public boolean hasReceipts() {
    return ticket != null;
  }

  /** Whether an output is nothing but receipts. */
  public boolean isAgain() {
    return ticket != null && ticket.again();
  }

  /** For the task with this chunk or partition. */
  public Outbox open(int task) {
    if (isAgain() && site == null) {
      throw LostInput.error("a task that has ended workers can't hold groups");
    }
    return new Outbox(task);
  }

  /** One attempt's runs. It is given the partial results of sinks of any kind. */
  public final class Outbox {
    private final int task;
    private final Map<Integer, Receipt> receipts = new TreeMap<>();

    private Outbox(int task) {
      this.task = task;
    }

    /**
     * In place of a task's empty partial result, one that has grown in an earlier task, or that has
     * room for as many groups as the last task returned.
     */
    public Object start(Sink<?> sink, Object partial) {
      if (ticket == null || site == null || !(sink instanceof Partitioned kind)) {
        return partial;
      }
      if (site.runs().takeSpare(ticket.exchange(), kind) instanceof GroupTable spare) {
        return spare;
      }
      ((GroupTable) partial).hashBy(ticket.exchange());
      ((GroupTable) partial).expect(lastSizes.getOrDefault(kind, 0));
      return partial;
    }

    /** As {@link #finish}, for one that began with {@link #start}. */
    @SuppressWarnings("ReferenceEquality")
    public Object finishAndSpare(int id, Sink<?> sink, Object partial) {
      Object left = finish(id, sink, partial);
      if (left != partial) {
        requireNonNull(site)
            .runs()
            .putSpare(requireNonNull(ticket).exchange(), (Partitioned) sink, (GroupTable) partial);
      }
      return left;
    }

    /** The partial result to go on with, which is an empty one if this has grown too large. */
    public Object trim(int id, Sink<?> sink, Object partial) {
      return ticket != null && site != null && sink instanceof Partitioned kind
          ? keepIfLarge(id, kind, (GroupTable) partial)
          : partial;
    }

    GroupTable keepIfLarge(int id, TableKind kind, GroupTable table) {
      long small = requireNonNull(ticket).runBytes();
      long footprint = table.footprint();
      if (footprint <= small
          || (footprint <= LARGER * small
              && (table.size() <= ticket.inlineGroups() || seen(id).larger))) {
        return table;
      }
      keep(id, kind, table);
      table.clear();
      return table;
    }

    /** Holds a table here, however few groups it has. */
    public void keep(int id, TableKind kind, GroupTable table) {
      if (table.size() > 0) {
        hold(id, kind, table, kind.hashes(table, requireNonNull(ticket).exchange()));
      }
    }

    /** Holds a run of so many rows that are never merged. */
    public void keep(int id, byte[] run, int rows) {
      Receipt receipt = receipt(id);
      receipt.keep(requireNonNull(site), requireNonNull(ticket), null, run);
      receipt.groups += rows;
    }

    private Receipt receipt(int id) {
      return receipts.computeIfAbsent(id, _ -> new Receipt(id, task, requireNonNull(site)));
    }

    public boolean isEmpty() {
      return receipts.isEmpty();
    }

    /** What is left of a task's last partial result for the driver. */
    public Object finish(int id, Sink<?> sink, Object partial) {
      if (ticket == null
          || site == null
          || !(sink instanceof Partitioned groups && partial instanceof GroupTable table)) {
        return partial;
      }
      if (table.size() == 0) {
        return seen(id).many ? groups.start() : partial;
      }
      lastSizes.put(groups, Math.min(table.size() + table.size() / 4, ticket.inlineGroups()));
      Seen all = seen(id);
      boolean stays = ticket.again() || all.many || table.footprint() > 2 * ticket.runBytes();
      long made = all.groups.addAndGet(table.size());
      long footprint = all.footprint.addAndGet(table.footprint());
      if (!stays && mayGo(UNHASHED * made, UNHASHED * footprint)) {
        return partial;
      }
      stays |= groups.prefersToStay();
      GroupHashes hashes = groups.hashes(table, ticket.exchange());
      if (!stays) {
        KeySketch own = new KeySketch();
        own.add(hashes);
        synchronized (all) {
          all.sketch.add(own);
          long distinct = all.sketch.estimate();
          stays = !mayGo(distinct, groups.mergedFootprint(footprint, made, distinct));
        }
      }
      if (!stays) {
        return partial;
      }
      hold(id, groups, table, hashes);
      return groups.start();
    }

    private void hold(int id, TableKind kind, GroupTable table, GroupHashes hashes) {
      seen(id).many = true;
      Receipt receipt = receipt(id);
      byte[] run = GroupRows.write(table, hashes, RUN_ROOM.get());
      receipt.keep(requireNonNull(site), requireNonNull(ticket), kind, run);
      if (run.length <= MOST_RUN_ROOM) {
        RUN_ROOM.set(run);
      }
      receipt.sketch.add(hashes);
      receipt.groups += table.size();
      receipt.footprint += table.footprint();
    }

    /**
     * Ends an output. A sketch leaves out what other tasks here have beaten, since the driver gets
     * theirs from some attempt.
     */
    public void write(DataOutput out) throws IOException {
      for (Receipt receipt : receipts.values()) {
        Seen all = seen(receipt.sink);
        synchronized (all) {
          all.sketch.add(receipt.sketch);
          receipt.sketch.dropBelow(all.sketch);
          all.kept += receipt.groups;
          all.larger = all.kept > Math.min(Threshold.KEPT_GROUPS.get(), 2 * all.sketch.estimate());
        }
      }
      if (hasReceipts()) {
        Receipt.writeAll(receipts.values(), out);
      }
    }
  }

  private boolean mayGo(long groups, long footprint) {
    return groups <= requireNonNull(ticket).inlineGroups() && footprint <= ticket.inlineBytes();
  }

  private Seen seen(int id) {
    return seen.computeIfAbsent(id, _ -> new Seen());
  }
}
