package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Model;
import io.spinecut.synthetic.dump.Plans;
import java.util.List;

/** S1 to S7, on query plans. Held out. */
final class PlanQuestions extends Questions<Plans.Statement> {
  private static final int SORT = Plans.OPERATIONS.indexOf("Sort");

  private final Thresholds scansByEstimate = tally(new Thresholds(100));
  private final Samples sizes = tally(new Samples("0"));
  private final Thresholds bySortAbove = tally(new Thresholds(200));
  private final Thresholds pathCosts = tally(new Thresholds(20, 1, Cells::maxima));
  private final Thresholds byRowsBelow = tally(new Thresholds(5_000));
  private final Thresholds operations =
      tally(new Thresholds(5, Plans.OPERATIONS.size(), Cells::sums));
  private final WordCounts words = tally(new WordCounts());

  @Override
  void define() {
    form(1, "count(//RelOp[@PhysicalOp = 'IndexScan'][@EstimateRows > ?])", scansByEstimate);
    form(2, "count(//StmtSimple[@Handle = '?']//RelOp)", sizes);
    form(3, "count(//RelOp[@PhysicalOp = 'Sort'][@EstimateRows > ?]//RelOp)", bySortAbove);
    form(
        4,
        "max(//RelOp[ActualRows > ?]/sum(ancestor-or-self::RelOp/@EstimateCPU))",
        pathCosts.base(),
        v -> text(pathCosts.above(0, v), Plans.PLACES));
    form(5, "count(//RelOp[sum(.//ActualRows) > ?])", byRowsBelow);
    form(
        6,
        topGroups("//RelOp[ActualRows > ?]", "$n/@PhysicalOp"),
        operations.base(),
        v -> topRows(operations, v, Plans.OPERATIONS::get));
    form(7, "count(//StmtSimple[contains(@StatementText, '?')])", words);
  }

  @Override
  void add(Plans.Statement statement) {
    List<Plans.Operator> operators = statement.operators();
    sizes.offer(statement.handle(), () -> Model.sha(statement.handle()), operators::size);
    words.add(statement.text());
    // Slot 0 is the statement's.
    long[] costs = new long[operators.size() + 1];
    long[] largestSorts = new long[costs.length];
    for (int slot = 1; slot < costs.length; slot++) {
      Plans.Operator operator = operators.get(slot - 1);
      long estimate = ceiling(operator.estimatedRows(), 1);
      long sortAbove = largestSorts[operator.parent() + 1];
      largestSorts[slot] = Math.max(sortAbove, operator.operation() == SORT ? estimate : 0);
      costs[slot] = costs[operator.parent() + 1] + operator.cost();
      scansByEstimate.add(0, estimate, operator.operation() == 1 ? 1 : 0);
      bySortAbove.count(sortAbove);
      pathCosts.add(0, operator.actualRows(), costs[slot]);
      operations.add(operator.operation(), operator.actualRows(), 1);
    }
    long[] rows = new long[costs.length];
    for (int slot = operators.size(); slot > 0; slot--) {
      Plans.Operator operator = operators.get(slot - 1);
      rows[slot] += Math.max(0, operator.actualRows());
      rows[operator.parent() + 1] += rows[slot];
      byRowsBelow.count(rows[slot]);
    }
  }
}
