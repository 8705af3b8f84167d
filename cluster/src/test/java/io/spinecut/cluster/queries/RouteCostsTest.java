package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RouteCostsTest {
  private static final long MILLI = 1_000_000;
  private static final RouteCosts.Kind KIND = new RouteCosts.Kind("upload", 1);

  private final RouteCosts costs = new RouteCosts();

  @Test
  void aColdRunOnTheProjectionIsNotHeldAgainstIt() {
    costs.ranOnSource(KIND, 100 * MILLI);
    costs.ranOnProjection(KIND, 500 * MILLI);
    assertThat(costs.prefersSource(KIND)).isFalse();
    costs.ranOnProjection(KIND, 20 * MILLI);
    assertThat(costs.prefersSource(KIND)).isFalse();
  }

  @Test
  void aTrialFindsACheaperSourceAndOneDearRunThereUndoesThat() {
    costs.ranOnProjection(KIND, 70 * MILLI);
    costs.ranOnProjection(KIND, 60 * MILLI);
    assertThat(costs.wantsTrial(KIND)).isTrue();
    costs.noteTrial(KIND);
    costs.ranOnSource(KIND, 35 * MILLI);
    assertThat(costs.prefersSource(KIND)).isTrue();
    assertThat(costs.prefersSource(new RouteCosts.Kind("upload", 2))).isFalse();

    costs.ranOnSource(KIND, 200 * MILLI);
    assertThat(costs.prefersSource(KIND)).isFalse();
    assertThat(costs.wantsTrial(KIND)).isFalse();
  }

  @Test
  void aSourceThatIsKnownToBeFarDearerGetsNoTrial() {
    costs.ranOnSource(KIND, 500 * MILLI);
    costs.ranOnProjection(KIND, 60 * MILLI);
    costs.ranOnProjection(KIND, 60 * MILLI);
    assertThat(costs.wantsTrial(KIND)).isFalse();
  }

  @Test
  void aProjectionThatLostWhileColdWinsOnceItIsWarm() {
    assertThat(routes(60, List.of(200, 120, 90, 30), 20)).isEqualTo("ppsssspssssssssppppp");
  }

  @Test
  void aProjectionThatStaysDearerIsReadEverMoreRarely() {
    assertThat(routes(60, List.of(120), 1_000).replace("s", "")).hasSize(10);
  }

  @Test
  void aProjectionThatIsFarDearerIsNotReadAgain() {
    assertThat(routes(10, List.of(120), 1_000)).isEqualTo("pp" + "s".repeat(998));
  }

  /**
   * A letter for the route of each query, once the source's cost is known.
   *
   * @param projectionMillis what its runs take in turn. Later ones take as long as the last
   */
  private String routes(int sourceMillis, List<Integer> projectionMillis, int queries) {
    costs.ranOnSource(KIND, sourceMillis * MILLI);
    var routes = new StringBuilder();
    int projected = 0;
    while (routes.length() < queries) {
      if (costs.prefersSource(KIND)) {
        costs.ranOnSource(KIND, sourceMillis * MILLI);
        routes.append('s');
      } else {
        int at = Math.min(projected++, projectionMillis.size() - 1);
        costs.ranOnProjection(KIND, projectionMillis.get(at) * MILLI);
        routes.append('p');
      }
    }
    return routes.toString();
  }

  @Test
  void smallCostsDecideNothing() {
    costs.ranOnSource(KIND, 3 * MILLI);
    costs.ranOnProjection(KIND, 9 * MILLI);
    costs.ranOnProjection(KIND, 9 * MILLI);
    assertThat(costs.prefersSource(KIND)).isFalse();
    assertThat(costs.wantsTrial(KIND)).isFalse();
  }
}
