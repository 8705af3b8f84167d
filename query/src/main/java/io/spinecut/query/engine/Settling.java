package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Shortlist;
import io.spinecut.query.operator.sink.Stretches;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tells a pass's tasks to <i>settle</i> groups by depth: to collect the sinks over those groups
 * that lie well inside a piece's range of keys, as if they were one more partition. Such groups are
 * never hashed, sent or sorted. The driver checks the {@link Claims}: see {@link SettledGroups}.
 *
 * @param source the grouping
 * @param few as for {@link Stretches}, like the margin
 * @param isRepeat whether the pass has run before, and now only these sinks are wanted of it
 * @param hasQuotas whether a piece lists fewer rows than are asked for: see {@link Quotas}
 * @param targets the sinks over the groups
 * @param results the others that those need, by sink
 * @param wanted if the grouping is itself a target, the ascending numbers of the groups to return
 */
record Settling(
    int source,
    int few,
    int margin,
    boolean isRepeat,
    boolean hasQuotas,
    List<Integer> targets,
    Map<Integer, Object> results,
    List<Long> wanted) {
  /** Settled groups are numbered by their keys from here, past those of any partition. */
  private static final long FIRST_GROUP = 1L << 62;

  /** A quota has this share of the margin to spare, which is usually ten rows. */
  private static final int SPARE_ROWS = 4;

  /** The number of the first settled group in a table whose keys start here. */
  static long firstGroup(long key) {
    return FIRST_GROUP + Stretches.firstNumber(key);
  }

  static boolean isSettled(long group) {
    return group >= FIRST_GROUP;
  }

  static void write(@Nullable Settling settling, Graph graph, DataOutput out) throws IOException {
    out.writeBoolean(settling != null);
    if (settling == null) {
      return;
    }
    Wire.writeLong(out, settling.source);
    Wire.writeLong(out, settling.few);
    Wire.writeLong(out, settling.margin);
    out.writeBoolean(settling.isRepeat);
    out.writeBoolean(settling.hasQuotas);
    Wire.writeLong(out, settling.targets.size());
    for (int id : settling.targets) {
      Wire.writeLong(out, id);
    }
    Wire.writeLong(out, settling.results.size());
    for (var result : settling.results.entrySet()) {
      Wire.writeLong(out, result.getKey());
      graph.sink(result.getKey()).write(result.getValue(), out);
    }
    Wire.writeLong(out, settling.wanted.size());
    for (long group : settling.wanted) {
      Wire.writeLong(out, group - FIRST_GROUP);
    }
  }

  static @Nullable Settling read(Graph graph, DataInput in) throws IOException {
    if (!in.readBoolean()) {
      return null;
    }
    Settling settling =
        new Settling(
            Wire.readInt(in),
            Wire.readInt(in),
            Wire.readInt(in),
            in.readBoolean(),
            in.readBoolean(),
            new ArrayList<>(),
            new HashMap<>(),
            new ArrayList<>());
    for (int left = Wire.readInt(in); left > 0; left--) {
      settling.targets.add(Wire.readInt(in));
    }
    for (int left = Wire.readInt(in); left > 0; left--) {
      int id = Wire.readInt(in);
      settling.results.put(id, graph.sink(id).read(in));
    }
    for (int left = Wire.readInt(in); left > 0; left--) {
      settling.wanted.add(FIRST_GROUP + Wire.readLong(in));
    }
    return settling;
  }

  Claims newClaims(Graph graph) {
    return new Claims(graph, targets, Math.max(few, wanted.size()));
  }

  Stretches startPiece(Graph graph, UnaryOperator<GroupTable> trim) {
    return new Stretches((Grouping) graph.operator(source), few, trim);
  }

  /** Settles what it can of a piece whose tiles are done with the scratch, and returns the rest. */
  GroupTable finishPiece(
      Graph graph, int chunk, Stretches piece, GroupTable rest, Scratch scratch, Claims claims) {
    GroupTable left = piece.finish(rest, margin);
    List<Stretches.Complete> complete = new ArrayList<>(piece.complete());
    long settled = complete.stream().mapToLong(it -> it.groups().size()).sum();
    claims.add(chunk, piece.start(), piece.end(), settled);
    if (!wanted.isEmpty()) {
      GroupTable into = (GroupTable) requireNonNull(claims.partials().get(source));
      complete.forEach(each -> each.groups().addTo(into, wantedRows(each)));
      return left;
    }
    // The best groups are often at one end, and those in between then lose at little cost.
    if (complete.size() > 2) {
      complete.add(1, complete.removeLast());
    }
    Map<Integer, Object> lists = new TreeMap<>();
    try {
      for (int at = 0; at < complete.size() && !claims.hasFailed(); at++) {
        Frame frame = frameOf(graph, complete.get(at), scratch);
        if (at == 0 && hasQuotas) {
          startLists(graph, piece, frame, lists);
        }
        for (int id : targets) {
          (lists.containsKey(id) ? lists : claims.partials())
              .compute(id, (_, partial) -> graph.sink(id).collect(requireNonNull(partial), frame));
        }
        claims.requireFewGroups();
      }
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.INVALID) {
        throw e;
      }
      claims.fail();
    }
    lists.forEach((id, list) -> {
      claims.quotas().add(chunk, id, (Shortlist) list);
      claims.partials().merge(id, list, graph.sink(id)::merge);
    });
    return left;
  }

  private int[] wantedRows(Stretches.Complete each) {
    long first = firstGroup(each.from());
    return wanted.stream()
        .filter(group -> group >= first && group - first < each.groups().size())
        .mapToInt(group -> (int) (group - first))
        .toArray();
  }

  /** Starts the piece's own partial result for each listing in which it has a quota. */
  private void startLists(Graph graph, Stretches piece, Frame first, Map<Integer, Object> lists) {
    for (int id : targets) {
      if (graph.operator(id) instanceof Listing listing) {
        int quota = Quotas.likelyRows(listing, piece, first) + margin / SPARE_ROWS;
        if (quota < listing.keep()) {
          lists.put(id, listing.start(quota));
        }
      }
    }
  }

  private Frame frameOf(Graph graph, Stretches.Complete each, Scratch scratch) {
    Cancellation.poll();
    return DriverFrame.ofSettled(
        graph,
        id -> id == source ? each.groups() : requireNonNull(results.get(id)),
        scratch,
        each.groups(),
        firstGroup(each.from()));
  }
}
