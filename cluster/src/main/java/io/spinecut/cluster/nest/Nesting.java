package io.spinecut.cluster.nest;

import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.Spool;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.cluster.rounds.proto.Input;
import io.spinecut.cluster.rounds.proto.Ranking;
import io.spinecut.cluster.rounds.proto.Report;
import io.spinecut.cluster.rounds.proto.RowRange;
import io.spinecut.cluster.rounds.proto.Stretch;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.Tunings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Drives the rounds that nest a table, whose columns are each row's id, its parent's id and its
 * text. The new document's text is an Euler tour of the tree, so the work is to find what follows
 * each open and close, to rank that list by bytes, and to send each piece to its offset. A round of
 * ranking takes away a third of the list, whatever its shape. journal/nest.md has the alternatives.
 */
public final class Nesting implements AutoCloseable {
  /**
   * What one task takes on.
   *
   * @param rows it ranks twice as many legs
   */
  public record Sizes(int rows, Spool.Limits spools) {
    /** By default a task has about 25 MB of heap. */
    public static Sizes fromSystemProperties() {
      int rows = (int) Tunings.number("spinecut.nest.taskRows", 128 << 10, 16, 1 << 20);
      return new Sizes(rows, new Spool.Limits(64, 8 << 20));
    }
  }

  /** Tasks are made this many times smaller at most, to keep more cores busy. */
  private static final int MOST_SHRINKING = 4;

  /** A slice may be all closing brackets, and an ingest puts no more of those in one. */
  private static final int MOST_SLICE_BYTES = 16 << 20;

  private static final String MATCHING = "matching";
  private static final String RANKING = "ranking";
  private static final String PLACING = "placing";

  private final Crew crew;
  private final Sizes sizes;
  private final RandomGenerator random;
  private final Shelf shelf;
  private final List<List<Block>> ranges;
  private final RowRange anyRange;
  private final List<Spool> spools = new ArrayList<>();
  private final Findings.Builder findings = Findings.newBuilder();

  /**
   * @param table is on the shelf
   * @param children the key of a JSON row's children, quoted, or empty for XML
   */
  public Nesting(
      Crew crew,
      Sizes sizes,
      RandomGenerator random,
      List<Block> table,
      Shelf shelf,
      String children) {
    this.crew = crew;
    this.sizes = sizes;
    this.random = random;
    this.shelf = shelf;
    long rows = table.stream().mapToLong(Block::rows).sum();
    ranges =
        Inlet.cut(table, sizes.spools.taskBytes(), Math.ceilDiv(rows, tasksFor(rows, sizes.rows)));
    int most = ranges.stream().mapToInt(range -> new Inlet(range).count()).max().orElseThrow();
    anyRange = RowRange.newBuilder().setStride(most + 1).setChildren(children).build();
  }

  private int tasksFor(long items, int most) {
    long needed = Math.max(1, Math.ceilDiv(items, most));
    int busy = Math.min(crew.cores(), sizes.spools.fanOut());
    return needed == 1 ? 1 : Math.toIntExact(Math.clamp(busy, needed, MOST_SHRINKING * needed));
  }

  /** Has the document drafted, or throws if the rows are no forest. */
  public Findings run(Frame frame) {
    // Each range writes to its own partition alone, so no bucket is ever shared.
    Spool outlines =
        keep(
            new Spool(
                crew, new Spool.Limits(ranges.size(), sizes.spools.taskBytes()), ranges.size(), 0));
    Spool links = match(survey(outlines));
    Spool legs = spool(partitionsFor(findings.getCrossings() + ranges.size()));
    round(
        RANKING,
        List.of(outlines, links),
        List.of(legs),
        at -> Task.newBuilder().setLink(range(at)));
    Spool offsets = expand(contract(legs));
    write(frame, List.of(outlines, links, offsets));
    return findings.build();
  }

  private Spool survey(Spool outlines) {
    Spool keys = spool(ranges.size());
    round(
        MATCHING,
        List.of(),
        List.of(keys, outlines),
        at -> Task.newBuilder().setSurvey(range(at)).addInputs(rows(at)));
    return keys;
  }

  private Spool match(Spool keys) {
    Spool links = spool(ranges.size());
    round(MATCHING, List.of(keys), List.of(links), _ -> Task.newBuilder().setMatch(anyRange));
    keys.close();
    return links;
  }

  private int partitionsFor(long legs) {
    return tasksFor(legs, 2 * sizes.rows);
  }

  /**
   * Returns the joints of each round, the last one's first. One partition joins all that is left.
   */
  private Deque<Spool> contract(Spool first) {
    Deque<Spool> joints = new ArrayDeque<>();
    Spool legs = first;
    do {
      Spool longer = spool(partitionsFor(legs.records() * 2 / 3));
      joints.push(spool(legs.partitions()));
      round(
          RANKING,
          List.of(legs),
          List.of(longer, joints.element()),
          _ -> Task.newBuilder().setContract(Ranking.getDefaultInstance()));
      legs.close();
      legs = longer;
    } while (joints.element().partitions() > 1);
    return joints;
  }

  /** Returns the offset of each range's legs. */
  private Spool expand(Deque<Spool> rounds) {
    Spool known = spool(1);
    while (!rounds.isEmpty()) {
      Spool joints = rounds.pop();
      Spool next = rounds.peek();
      Spool more =
          next == null
              ? spool(ranges.size())
              : keep(new Spool(crew, sizes.spools, next.partitions(), next.seed()));
      Ranking step =
          Ranking.newBuilder().setStride(next == null ? anyRange.getStride() : 0).build();
      round(RANKING, List.of(known, joints), List.of(more), _ -> Task.newBuilder().setExpand(step));
      known.close();
      joints.close();
      known = more;
    }
    return known;
  }

  private void write(Frame frame, List<Spool> tour) {
    long bytes = findings.getTextBytes();
    int sliceBytes =
        Math.clamp(crew.sliceBytes(bytes), findings.getLongestPiece(), MOST_SLICE_BYTES);
    Spool pieces = spool(Math.toIntExact(Math.max(1, Math.ceilDiv(bytes, sliceBytes))));
    round(
        PLACING,
        tour,
        List.of(pieces),
        at -> Task.newBuilder().setPlace(range(at).setSliceBytes(sliceBytes)).addInputs(rows(at)));
    tour.forEach(Spool::close);
    pieces.settle(PLACING);
    Stretch stretch =
        Stretch.newBuilder()
            .setSliceBytes(sliceBytes)
            .setLongestPiece(findings.getLongestPiece())
            .build();
    crew.draft(
        frame,
        pieces.partitions(),
        at -> Task.newBuilder().setSpell(stretch).addInputs(pieces.input(at)));
  }

  /** Runs a task for each partition of the inputs, or without any for each range. */
  private void round(
      String stage, List<Spool> inputs, List<Spool> outputs, IntFunction<Task.Builder> step) {
    inputs.forEach(input -> input.settle(stage));
    List<Report> reports =
        crew.run(
            stage,
            inputs.isEmpty() ? ranges.size() : inputs.getFirst().partitions(),
            at -> {
              Task.Builder task = step.apply(at);
              inputs.forEach(input -> task.addInputs(input.input(at)));
              outputs.forEach(output -> task.addOutlets(output.outlet()));
              return task;
            });
    reports.forEach(report -> add(report.getFindings()));
    if (findings.getFlaw() != Findings.Flaw.NONE) {
      throw refusal();
    }
    for (int at = 0; at < outputs.size(); at++) {
      outputs.get(at).take(reports, at);
    }
  }

  private void add(Findings more) {
    if (more.getFlaw() != Findings.Flaw.NONE) {
      Flaws.note(findings, more.getFlaw(), more.getFlawedSlot());
    }
    findings
        .setOrphans(findings.getOrphans() + more.getOrphans())
        .setCrossings(findings.getCrossings() + more.getCrossings())
        .setTextBytes(findings.getTextBytes() + more.getTextBytes())
        .setLongestPiece(Math.max(findings.getLongestPiece(), more.getLongestPiece()));
  }

  private SpinecutException refusal() {
    Slots slots = new Slots(anyRange.getStride());
    int range = slots.range(findings.getFlawedSlot());
    long before = ranges.stream().limit(range).mapToLong(it -> new Inlet(it).count()).sum();
    return Flaws.refusal(
        findings.getFlaw(),
        Inlet.fetch(rows(range), _ -> shelf),
        slots.row(findings.getFlawedSlot()),
        before);
  }

  private RowRange.Builder range(int number) {
    return anyRange.toBuilder().setNumber(number);
  }

  private Input rows(int range) {
    return Inlet.describe(ranges.get(range), shelf);
  }

  private Spool spool(int partitions) {
    return keep(new Spool(crew, sizes.spools, partitions, random.nextLong()));
  }

  private Spool keep(Spool spool) {
    spools.add(spool);
    return spool;
  }

  /** Frees what the rounds have stored, bar the drafts. */
  @Override
  public void close() {
    spools.forEach(Spool::close);
  }
}
