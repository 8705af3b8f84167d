package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.model.Superstep;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Layout;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Describes the tasks of a pass by just what their outputs depend on. Their own bytes hold more,
 * which an append elsewhere changes: positions, the numbers of lineages, and the shortcuts.
 */
final class TaskKeys {
  private final Plan plan;
  private final Graph graph;
  private final Pass pass;
  private final Layout layout;
  private final Places places;
  private final WorkMasks masks;
  private final IntFunction<@Nullable List<Boundary<Object>>> solved;
  private final boolean usesPositions;

  private final boolean onlyCollects;

  TaskKeys(
      Plan plan,
      Pass pass,
      Layout layout,
      WorkMasks masks,
      IntFunction<@Nullable List<Boundary<Object>>> solved) {
    this.plan = plan;
    this.graph = plan.graph();
    this.pass = pass;
    this.layout = layout;
    this.places = Places.of(layout);
    this.masks = masks;
    this.solved = solved;
    onlyCollects = pass.collected().length == pass.targets().length;
    // A check names a node only if it fails, and then nothing is kept.
    BitSet used = new BitSet();
    for (int id : pass.targets()) {
      used.set(plan.isCheck(id) ? graph.inputs(id).getFirst() : id);
    }
    usesPositions =
        graph.below(used).stream().mapToObj(graph::operator).anyMatch(Nodes.POSITION::equals);
  }

  List<KeptOutputs.Key> of(
      List<Superstep.Task> tasks, KeptOutputs kept, byte[] question, IntFunction<Object> results) {
    byte[] shared = kept.digestOf(Wire.encode(out -> writeShared(question, results, out)));
    return tasks.stream()
        .map(task -> kept.keyOf(shared, task.chunk(), Wire.encode(out -> write(task.chunk(), out))))
        .toList();
  }

  private void writeShared(byte[] question, IntFunction<Object> results, DataOutput out)
      throws IOException {
    Wire.writeBytes(out, question);
    for (int[] ids : List.of(pass.known(), pass.summarized(), pass.collected(), pass.targets())) {
      Wire.writeString(out, Arrays.toString(ids));
    }
    // A summary may leave out what no node on a spine wants.
    Wire.writeLong(out, onlyCollects ? 0 : plan.shortcuts().spines());
    for (int id : pass.results()) {
      graph.sink(id).write(results.apply(id), out);
    }
  }

  private void write(int chunk, DataOutput out) throws IOException {
    for (int place = places.first(chunk); place < places.first(chunk + 1); place++) {
      int piece = places.piece(place);
      if (masks.concern(piece)) {
        Wire.writeLong(out, layout.slotOf(piece));
        Wire.writeLong(out, places.depth(piece));
        if (usesPositions) {
          Messages.writeOrigin(places.origin(piece), out);
        }
        // A sink that has no work on a piece has nothing there either.
        for (int at = 0; !onlyCollects && at < pass.targets().length; at++) {
          out.writeByte(masks.of(piece, at));
        }
        writeBoundaries(piece, out);
      }
    }
  }

  private void writeBoundaries(int piece, DataOutput out) throws IOException {
    for (int id : pass.known()) {
      if (plan.shortcuts().confined().get(id)) {
        continue;
      }
      Boundary<Object> boundary =
          plan.shortcuts().covers(id)
              ? plan.boundary(id, layout.crown().lineageOf(piece))
              : requireNonNull(solved.apply(id)).get(piece);
      if (!onlyCollects || !boundary.equals(graph.alone(id))) {
        Wire.writeLong(out, id);
        Messages.writeBoundary(graph.scan(id), boundary, out);
      }
    }
    Wire.writeLong(out, -1);
  }
}
