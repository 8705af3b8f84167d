package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.Answer;
import io.spinecut.query.Superstep;
import io.spinecut.query.SuperstepExecutor;
import io.spinecut.query.plan.Boundary;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Sink;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Skeleton;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan on one version: sends out each pass, then solves the skeleton with what comes back.
 */
public final class Driver {
  private final Plan plan;
  private final Graph graph;
  private final Skeleton skeleton;
  private final Places places;
  private final Map<Integer, List<Boundary<Object>>> boundaries = new HashMap<>();
  private final @Nullable Object[] results;
  private final DriverFrame constants;

  public Driver(Plan plan, Layout layout) {
    this.plan = plan;
    this.graph = plan.graph();
    this.skeleton = layout.skeleton();
    this.places = Places.of(layout);
    this.results = new Object[graph.size()];
    this.constants = DriverFrame.ofConstants(graph, results);
  }

  /** Workers make the same plan from the recipe. */
  public Answer run(byte[] recipe, SuperstepExecutor executor) {
    for (int index = 0; index < plan.passes().size(); index++) {
      Pass pass = plan.passes().get(index);
      List<Superstep.Task> tasks = tasks(pass);
      List<byte[]> outputs =
          executor.run(new Superstep(2 * index + 1, shared(recipe, index), tasks));
      try {
        solve(pass, tasks, outputs);
      } catch (IOException e) {
        throw new UncheckedIOException("a task's output is malformed", e);
      }
    }
    return plan.answer(constants);
  }

  private byte[] shared(byte[] recipe, int index) {
    return Messages.encode(out -> {
      Wire.writeBytes(out, recipe);
      Wire.writeLong(out, index);
      for (int id : plan.passes().get(index).results()) {
        graph.sink(id).write(constants.result(id), out);
      }
    });
  }

  private List<Superstep.Task> tasks(Pass pass) {
    List<Superstep.Task> tasks = new ArrayList<>(places.chunkCount());
    for (int chunk = 0; chunk < places.chunkCount(); chunk++) {
      int from = places.first(chunk);
      int to = places.first(chunk + 1);
      if (from < to) {
        tasks.add(
            new Superstep.Task(chunk, Messages.encode(out -> writeInput(pass, from, to, out))));
      }
    }
    return tasks;
  }

  private void writeInput(Pass pass, int from, int to, DataOutput out) throws IOException {
    Wire.writeLong(out, to - from);
    for (int place = from; place < to; place++) {
      int piece = places.piece(place);
      places.write(place, out);
      for (int id : pass.known()) {
        Messages.writeBoundary(graph.scan(id), requireNonNull(boundaries.get(id)).get(piece), out);
      }
    }
  }

  private void solve(Pass pass, List<Superstep.Task> tasks, List<byte[]> outputs)
      throws IOException {
    Guesses guesses = pass.guesses();
    Object[][] summaries = new Object[pass.summarized().length][skeleton.size()];
    Object[][][] outcomes = new Object[skeleton.size()][guesses.worlds()][];
    for (int id : pass.collected()) {
      results[id] = graph.sink(id).start();
    }
    for (int task = 0; task < tasks.size(); task++) {
      DataInput in = Messages.reader(outputs.get(task));
      int chunk = tasks.get(task).chunk();
      for (int place = places.first(chunk); place < places.first(chunk + 1); place++) {
        int piece = places.piece(place);
        for (int at = 0; at < summaries.length; at++) {
          summaries[at][piece] = graph.scan(pass.summarized()[at]).read(in);
        }
        for (int world = 0; world < guesses.worlds(); world++) {
          outcomes[piece][world] = guesses.read(in);
        }
      }
      for (int id : pass.collected()) {
        Sink<Object> sink = graph.sink(id);
        results[id] = sink.absorb(requireNonNull(results[id]), in);
      }
    }
    for (int at = 0; at < summaries.length; at++) {
      Homomorphism<Object, ?> scan = graph.scan(pass.summarized()[at]);
      Boundary<Object> nothing = new Boundary<>(scan.hole(), scan.empty());
      boundaries.put(pass.summarized()[at], Solver.solve(skeleton, scan, summaries[at], nothing));
    }
    guesses.storeResults(guesses.resolve(skeleton, outcomes, 0), results);
  }
}
