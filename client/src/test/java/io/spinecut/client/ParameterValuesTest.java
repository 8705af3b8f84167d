package io.spinecut.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Date;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ParameterValuesTest {
  @AutoClose
  private final FakeCoordinator coordinator =
      new FakeCoordinator((_, _) -> FakeCoordinator.error(400, "WAS_SENT", false));

  private final SpinecutClient client =
      new SpinecutClient(ClientSettings.of(List.of(coordinator.url()), "token"));

  ParameterValuesTest() throws IOException {}

  @Test
  @SuppressWarnings("JavaUtilDate") // It is what a user may pass.
  void aValueThatWouldArriveAsAStringIsNeverSent() {
    List<Object> values =
        List.of(
            Double.NEGATIVE_INFINITY,
            Double.NaN,
            Float.POSITIVE_INFINITY,
            Set.of(1.5, Double.NaN),
            (Iterable<Double>) () -> Stream.of(Double.NaN).iterator(),
            new Double[] {Double.NaN},
            new double[] {Double.NaN},
            new float[] {Float.NaN},
            new Date(0),
            new byte[] {1});
    values.forEach(value -> assertRefused("BAD_PARAMETER", value));
  }

  @Test
  void aValueThatCanBeReadOnlyOnceIsRefused() {
    List.of(Stream.of(1), IntStream.of(1), List.of(1).iterator())
        .forEach(value -> assertRefused("BAD_PARAMETER", value));
  }

  @Test
  void otherValuesAreSentAsTheyAre() {
    assertRefused("WAS_SENT", Arrays.asList(0.1, 0.1f, new BigDecimal("1e400"), "NaN", true, null));
    assertThat(coordinator.requests.getFirst().body())
        .contains("[0.1,0.1,1E+400,\"NaN\",true,null]");
  }

  @Test
  void timesAreSentAsIsoText() {
    var noon = ZonedDateTime.parse("2024-07-01T12:00+02:00[Europe/Berlin]");
    assertRefused(
        "WAS_SENT",
        List.of(
            noon,
            noon.toOffsetDateTime(),
            noon.toInstant(),
            noon.toLocalDateTime(),
            noon.toLocalDate()));
    assertThat(coordinator.requests.getFirst().body().replace('"', '\''))
        .contains(
            "['2024-07-01T12:00:00+02:00','2024-07-01T12:00:00+02:00','2024-07-01T10:00:00Z',"
                + "'2024-07-01T12:00:00','2024-07-01']");
  }

  @Test
  void aFloatIsSentAsItPrintsUnlessThatRoundsAWholeNumber() {
    assertRefused("WAS_SENT", new float[] {0.1f, 1.2345679E+8f, 1e20f});
    assertThat(coordinator.requests.getFirst().body()).contains("[0.1,123456792,1.0E+20]");
  }

  @Test
  void anIterableThatCanBeReadOnlyOnceLosesNoItem() {
    Iterator<Integer> items = List.of(1, 2).iterator();
    assertRefused("WAS_SENT", (Iterable<Integer>) () -> items);
    assertThat(coordinator.requests.getFirst().body()).contains("[1,2]");
  }

  private void assertRefused(String code, Object value) {
    QueryRequest request = QueryRequest.of("d", "$v").withParameters(Map.of("v", value));
    assertThatThrownBy(() -> client.query(request))
        .as("%s", value)
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
