package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;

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
  void smallCostsDecideNothing() {
    costs.ranOnSource(KIND, 3 * MILLI);
    costs.ranOnProjection(KIND, 9 * MILLI);
    costs.ranOnProjection(KIND, 9 * MILLI);
    assertThat(costs.prefersSource(KIND)).isFalse();
    assertThat(costs.wantsTrial(KIND)).isFalse();
  }
}
