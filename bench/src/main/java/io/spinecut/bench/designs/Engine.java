package io.spinecut.bench.designs;

import io.spinecut.bench.engine.Answers;
import io.spinecut.bench.engine.Cpu;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.Layout;
import java.util.List;

/** Spinecut's own engine on one document and one thread, with its costs counted. */
final class Engine implements SuperstepExecutor {
  private final Layout layout;
  private final SerialExecutor tasks;
  private double workerMillis;
  private long bytes;

  Engine(Layout layout, List<? extends Chunk> chunks) {
    this.layout = layout;
    tasks = new SerialExecutor(chunks);
  }

  /** Parses and runs the query, and throws if the answer is wrong. */
  static void check(CheckedQuery query, Layout layout, SuperstepExecutor executor) {
    Page page = new Page(0, CheckedQuery.ROWS);
    Answers.check(query, Query.parse(query.text()).run(layout, page, executor).answer());
  }

  Cost measure(CheckedQuery query) {
    workerMillis = 0;
    bytes = 0;
    double start = Cpu.millis();
    check(query, layout, this);
    return new Cost(workerMillis, Cpu.millis() - start - workerMillis, bytes);
  }

  @Override
  public List<byte[]> run(Superstep superstep) {
    double start = Cpu.millis();
    List<byte[]> outputs = tasks.run(superstep);
    workerMillis += Cpu.millis() - start;
    for (int task = 0; task < outputs.size(); task++) {
      bytes += superstep.tasks().get(task).input().length + outputs.get(task).length;
    }
    return outputs;
  }
}
