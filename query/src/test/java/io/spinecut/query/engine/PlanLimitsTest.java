package io.spinecut.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.logical.Effort;
import io.spinecut.query.lower.AnyDocument;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.Compilation;
import io.spinecut.query.lower.value.ExactChecks;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.lower.value.SetPlan;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scan.Totals;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.syntax.Parser;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits on a plan's size, which no query's text reaches exactly. */
class PlanLimitsTest {
  private static void check(int most, String message, IntConsumer build) {
    build.accept(most);
    assertThatThrownBy(() -> build.accept(most + 1)).hasMessageContaining(message);
  }

  private static Operator<Integer> operator(int number, List<Operator<Integer>> inputs) {
    return Operator.local("test", List.of(number), inputs, _ -> number);
  }

  @Test
  void operators() {
    check(
        40_000,
        "40000 operators",
        count -> {
          var all = IntStream.range(0, count).mapToObj(at -> operator(at, List.of())).toList();
          assertThat(new Graph(all, _ -> true).size()).isEqualTo(count);
        });
  }

  @Test
  void operatorsAppliedToOneAnother() {
    check(
        300,
        "more than 300",
        count -> {
          Operator<Integer> top = operator(0, List.of());
          for (int at = 0; at < count; at++) {
            top = operator(0, List.of(top));
          }
          assertThat(new Graph(List.of(top), _ -> true).size()).isEqualTo(count + 1);
        });
  }

  @Test
  void passes() {
    check(
        96,
        "96 passes",
        count -> {
          Operator<Numbers> total = Arithmetic.ONE;
          for (int at = 0; at < count; at++) {
            total = Totals.sum(Arithmetic.add(Nodes.POSITION, total));
          }
          assertThat(Schedule.of(new Graph(List.of(total), _ -> true), Shortcuts.none()))
              .hasSize(count);
        });
  }

  @Test
  void stepsOfAPath() {
    check(
        400,
        "400 steps",
        count -> {
          Route route = Route.SELF;
          for (int at = 0; at < count; at++) {
            route = route.then(Route.move(Reach.CHILD));
          }
          assertThat(route.links()).hasSize(count);
        });
  }

  @Test
  void expressions() {
    check(
        10_000,
        "10000 expressions",
        count -> {
          var compilation =
              new Compilation(
                  Arguments.NONE,
                  AnyDocument.AT_ALL,
                  AnswerForm.EITHER,
                  SetPlan.IN_PLACE,
                  Guarding.EXACT,
                  ExactChecks.NONE,
                  false,
                  Parser.parse("1"));
          IntStream.range(0, count).forEach(_ -> compilation.spend());
        });
  }

  @Test
  void stepsOfPlanning() {
    check(
        12_000_000,
        "to plan",
        count ->
            Effort.bounded(() -> {
              Effort.spend(count);
              return count;
            }));
  }
}
