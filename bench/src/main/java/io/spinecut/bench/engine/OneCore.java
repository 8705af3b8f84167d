package io.spinecut.bench.engine;

import io.spinecut.formats.LocalDocument;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.reference.workload.CheckedQuery;
import java.util.List;
import java.util.function.Consumer;

/** Runs queries on one document on this thread, and checks their answers. */
final class OneCore {
  /** CPU time in all, and the part of it in tasks. */
  record Run(double millis, double taskMillis, int supersteps) {}

  private final LocalDocument document;
  private final SerialExecutor executor;
  private double taskMillis;

  OneCore(LocalDocument document) {
    this.document = document;
    this.executor = new SerialExecutor(document.chunks());
  }

  Run run(CheckedQuery query) {
    return run(query.text(), answer -> Answers.check(query, answer));
  }

  Run run(String query, Consumer<Answer> check) {
    taskMillis = 0;
    double start = Cpu.millis();
    Query.Result result =
        Query.parse(query).run(document.manifest(), new Page(0, CheckedQuery.ROWS), this::runTasks);
    double millis = Cpu.millis() - start;
    check.accept(result.answer());
    return new Run(millis, taskMillis, result.supersteps());
  }

  private List<byte[]> runTasks(Superstep superstep) {
    double start = Cpu.millis();
    List<byte[]> outputs = executor.run(superstep);
    taskMillis += Cpu.millis() - start;
    return outputs;
  }
}
