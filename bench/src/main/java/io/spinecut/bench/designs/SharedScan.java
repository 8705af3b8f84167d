package io.spinecut.bench.designs;

import io.spinecut.bench.engine.Cpu;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.model.Superstep;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Rim;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.Tile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs queries on one document together: each tile is opened once, and every query's task runs on
 * it in turn. They share its checked sections, its parsed columns and the processor's cache.
 */
final class SharedScan {
  private final TaskRunner runner = new TaskRunner();
  private final TileLayout layout;
  private final List<OneTile> chunks;
  private Tile opened;

  SharedScan(TileLayout layout) {
    this.layout = layout;
    chunks =
        IntStream.range(0, layout.chunkCount())
            .mapToObj(tile -> new OneTile(layout.skeletonOf(tile)))
            .toList();
    opened = layout.open(0);
  }

  /** For each query, the CPU milliseconds of everyone's tasks until it had its answer. */
  double[] run(List<CheckedQuery> queries) {
    List<SteppedQuery> all =
        queries.stream().map(query -> new SteppedQuery(query, layout)).toList();
    double[] ends = new double[all.size()];
    double millis = 0;
    while (true) {
      List<SteppedQuery> running =
          all.stream().filter(query -> query.pending().isPresent()).toList();
      if (running.isEmpty()) {
        return ends;
      }
      millis += sweep(running);
      for (SteppedQuery query : running) {
        ends[all.indexOf(query)] = millis;
      }
    }
  }

  private double sweep(List<SteppedQuery> queries) {
    List<Superstep> supersteps =
        queries.stream().map(query -> query.pending().orElseThrow()).toList();
    List<List<byte[]>> outputs =
        queries.stream().<List<byte[]>>map(_ -> new ArrayList<>()).toList();
    double start = Cpu.millis();
    for (int tile = 0; tile < chunks.size(); tile++) {
      opened = layout.open(tile);
      for (int query = 0; query < queries.size(); query++) {
        Superstep superstep = supersteps.get(query);
        // Tasks are in the order of their chunks, but a query may pass over some.
        List<byte[]> done = outputs.get(query);
        if (done.size() < superstep.tasks().size()
            && superstep.tasks().get(done.size()).chunk() == tile) {
          byte[] input = superstep.tasks().get(done.size()).input();
          done.add(runner.run(superstep.shared(), chunks.get(tile), input, () -> false));
        }
      }
    }
    double millis = Cpu.millis() - start;
    for (int query = 0; query < queries.size(); query++) {
      queries.get(query).deliver(outputs.get(query));
    }
    return millis;
  }

  private final class OneTile implements Chunk, Piece {
    private final Skeleton skeleton;

    OneTile(Skeleton skeleton) {
      this.skeleton = skeleton;
    }

    @Override
    public int pieceCount() {
      return 1;
    }

    @Override
    public Piece piece(int slot) {
      return this;
    }

    @Override
    public Skeleton skeleton() {
      return skeleton;
    }

    @Override
    public Rim rim() {
      return Rim.UNKNOWN;
    }

    @Override
    public Tile tile(int part) {
      return opened;
    }
  }
}
