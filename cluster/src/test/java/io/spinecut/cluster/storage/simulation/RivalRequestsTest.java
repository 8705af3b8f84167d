package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Coordinator;
import io.spinecut.formats.Format;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens between the status "complete" and the commit changes nothing of the version. */
final class RivalRequestsTest {
  private static final Uploads.Request REQUEST =
      new Uploads.Request("ada", "d", "key", OptionalLong.empty(), Format.XML, 0);
  private static final Sample FIRST = withOddValueAt(10);
  private static final Sample SECOND = withOddValueAt(12);

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Invariants invariants = new Invariants(cluster);
  private final Coordinator coordinator = cluster.addCoordinator();
  private String id = "";

  @BeforeEach
  void begin() {
    List.of("m0", "m1", "m2").forEach(machine -> cluster.addWorker(machine, ""));
    id = coordinator.run(() -> coordinator.uploads().begin(REQUEST, 0)).upload();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** Which of two rivals is chosen depends on names drawn at random, so several are tried. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theVersionIsTheSourceWhoseChecksumTheStatusGave(int rounds) {
    for (int round = 0; round < rounds; round++) {
      send(FIRST, 0);
    }
    int checksum = send(SECOND, 0).whole().orElseThrow().checksum();
    Sample chosen = checksum == Envelope.checksum(FIRST.source()) ? FIRST : SECOND;
    assertThat(checksum).isEqualTo(Envelope.checksum(chosen.source()));
    invariants.exact(commit(chosen), chosen);
  }

  @Test
  void aWholeBodyThatArrivesLateAndBreaksOffDoesNotFailTheCommit() {
    assertThat(send(FIRST, 0).complete()).isTrue();
    breakOff(FIRST);
    invariants.exact(commit(FIRST), FIRST);
  }

  @Test
  void rangesThatFinishALaterBodyAreWhatIsCommitted() {
    send(FIRST, 0);
    send(SECOND, (int) breakOff(SECOND).saved().getFirst().end());
    invariants.exact(commit(SECOND), SECOND);
  }

  @Test
  void workersThatAreTakenForDeadCostOnlyRetryableErrors() {
    assertThat(send(FIRST, 0).complete()).isTrue();
    cluster.workers.forEach(worker -> worker.setState(Member.State.DEAD));
    assertRetryable("UPLOAD_INCOMPLETE", this::commit);
    List.of("m3", "m4", "m5").forEach(machine -> cluster.addWorker(machine, ""));
    assertRetryable("START_NOT_SAVED", () -> send(FIRST, 50_000));
    cluster.workers.forEach(worker -> worker.setState(Member.State.ACTIVE));
    invariants.exact(commit(FIRST), FIRST);
  }

  @Test
  void anEarlierSourceDoesNotStandInForOneThatIsOutOfReach() {
    send(FIRST, 0);
    var earlier = List.copyOf(cluster.workers);
    earlier.forEach(worker -> worker.setState(Member.State.DEAD));
    List.of("m3", "m4", "m5").forEach(machine -> cluster.addWorker(machine, ""));
    assertThat(send(SECOND, (int) breakOff(SECOND).saved().getFirst().end()).complete()).isTrue();
    cluster.workers.forEach(worker ->
        worker.setState(earlier.contains(worker) ? Member.State.ACTIVE : Member.State.DEAD));
    assertRetryable("UPLOAD_INCOMPLETE", this::commit);
    cluster.workers.forEach(worker -> worker.setState(Member.State.ACTIVE));
    invariants.exact(commit(SECOND), SECOND);
  }

  /** Which prolog was taken depended on names drawn at random, so several numbers are tried. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aRangeIsReadWithThePrologOfTheSourceThatItContinues(int rivals) {
    Sample euros = withCurrency("EUR");
    Sample dollars = withCurrency("USD");
    for (int rival = 0; rival < rivals; rival++) {
      send(euros, 0, OptionalLong.of(10_000));
    }
    send(dollars, (int) send(dollars, 0, OptionalLong.of(50_000)).saved().getFirst().end());
    invariants.exact(commit(dollars), dollars);
  }

  @Test
  void rangesOfTwoClientsCommitOnlyWithTheChecksumOfWhatTheyMake() {
    int saved = (int) send(FIRST, 0, OptionalLong.of(50_000)).saved().getFirst().end();
    coordinator.run(() -> coordinator.uploads().begin(REQUEST, 0));
    assertThat(send(withOddValueAt(19_000), saved).complete()).isTrue();
    assertFinal("CHECKSUM_REQUIRED", this::commit);
    assertFinal("SOURCE_CHANGED", () -> commit(FIRST));
    assertThat(cluster.catalog.documents()).isEmpty();
  }

  @Test
  void rangesOfTwoFilesAfterOneBeginningAreNotCommitted() {
    int saved = (int) send(FIRST, 0, OptionalLong.of(50_000)).saved().getFirst().end();
    send(withOddValueAt(19_000), saved);
    assertFinal("CHECKSUM_REQUIRED", this::commit);
    assertFinal("SOURCE_CHANGED", () -> commit(FIRST));
    assertThat(cluster.catalog.documents()).isEmpty();
  }

  @Test
  void aCommitNeverReturnsTheVersionOfAnotherSource() {
    send(FIRST, 0);
    Version version = commit(FIRST);
    send(SECOND, 0);
    assertFinal("SOURCE_CHANGED", () -> commit(SECOND));
    assertThat(commit(FIRST).getNumber()).isEqualTo(version.getNumber());
  }

  @Test
  void aBodyThatARivalOvertookIsNotAcknowledgedOnceTheVersionIsRemoved() {
    byte[] source = FIRST.source();
    var body =
        new ByteArrayInputStream(source) {
          private boolean overtaken;

          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            if (!overtaken) {
              overtaken = true;
              put(new ByteArrayInputStream(source));
              cluster.catalog.removeDocument("d");
            }
            return super.read(into, offset, length);
          }
        };
    assertFinal("UPLOAD_CLOSED", () -> coordinator.run(() -> put(body)));
  }

  @Test
  void bothTriesOfABodyWhoseConditionFailsAreToldSo() {
    var request = new Uploads.Request("ada", "d", "guarded", OptionalLong.of(0), Format.XML, 0);
    LongFunction<Scheduler.Job<Version>> stallingFor =
        seconds ->
            coordinator.process.fork(() ->
                put(
                    request,
                    new ByteArrayInputStream(FIRST.source()) {
                      @Override
                      public synchronized int read(byte[] into, int at, int length) {
                        coordinator.process.sleep(Duration.ofSeconds(pos < count ? 0 : seconds));
                        return super.read(into, at, length);
                      }
                    }));
    var earlier = stallingFor.apply(10);
    cluster.sleep(Duration.ofSeconds(1));
    var later = stallingFor.apply(3);
    cluster.sleep(Duration.ofSeconds(1));
    put("<r/>");
    assertFinal("VERSION_MISMATCH", later::join);
    assertFinal("VERSION_MISMATCH", earlier::join);
  }

  @Test
  void aFailedConditionEndsEveryAttemptAtItsUpload() {
    var request = new Uploads.Request("ada", "d", "guarded", OptionalLong.of(0), Format.XML, 0);
    var body =
        new ByteArrayInputStream(FIRST.source()) {
          @Override
          public synchronized int read(byte[] into, int at, int length) {
            if (pos == count && cluster.catalog.documents().isEmpty()) {
              id = coordinator.uploads().begin(request, 0).upload();
              put(new ByteArrayInputStream(SECOND.source()));
            }
            return super.read(into, at, length);
          }
        };
    assertFinal("VERSION_MISMATCH", () -> put(request, body));
    assertThat(cluster.catalog.uploadStates(List.of(id))).containsExactly(Upload.State.ABORTED);
  }

  @Test
  void anOpenAppendIsNotAnsweredWithTheAdviceToSendItAgain() {
    put("<r/>");
    var append =
        new Uploads.Request(
            "ada", "d", "more", OptionalLong.empty(), Format.XML, 0, Optional.of(""));
    id = coordinator.run(() -> coordinator.uploads().begin(append, 0)).upload();
    assertThatThrownBy(() -> coordinator.run(() -> coordinator.uploads().begin(append, 1)))
        .hasMessageContaining(id)
        .hasMessageNotContaining("use another ID");
  }

  @Test
  void aCommitThatAnAbortOvertakesIsToldSo() {
    assertThat(send(FIRST, 0).complete()).isTrue();
    cluster.workers.forEach(worker -> worker.process.pause(Duration.ofHours(1)));
    var committing =
        coordinator.process.fork(() -> coordinator.uploads().commit("ada", id, FIRST.checksum()));
    cluster.sleep(Duration.ofSeconds(1));
    cluster.catalog.abortUpload(id, 1, ByteString.EMPTY);
    assertFinal("UPLOAD_CLOSED", committing::join);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAnAbortOnlyABodyThatNamesANewUploadIsStored(boolean isLate) {
    var unnamed = new Delivery(Optional.empty(), () -> isLate, () -> false, true);
    cluster.catalog.abortUpload(id, 1, ByteString.EMPTY);
    assertFinal("UPLOAD_CLOSED", () -> put(unnamed));
    invariants.exact(put(unnamed.naming(beginAgain())), FIRST);
  }

  @Test
  void aKeyWhoseLeasesRanOutStillMakesItsOneVersion() {
    outlastTheLease();
    assertFinal("UPLOAD_CLOSED", () -> put(unnamed().naming(id)));
    assertThat(beginAgain()).isNotEqualTo(id);
    outlastTheLease();
    Version version = put(unnamed());
    invariants.exact(version, FIRST);
    assertThat(put(unnamed()).getNumber()).isEqualTo(version.getNumber());
  }

  @Test
  void butNotIfItsUserAbortsItAfterwards() {
    outlastTheLease();
    coordinator.run(() -> {
      coordinator.uploads().abort("ada", id, cluster.catalog);
      return true;
    });
    assertFinal("UPLOAD_CLOSED", () -> put(unnamed()));
    assertThat(cluster.catalog.documents()).isEmpty();
  }

  @Test
  void norIfAnEarlierUploadOfTheKeyWasAborted() {
    cluster.catalog.abortUpload(id, 1, ByteString.EMPTY);
    for (int run = 0; run < 2; run++) {
      var _ = beginAgain();
      outlastTheLease();
      assertFinal("UPLOAD_CLOSED", () -> put(unnamed()));
    }
    assertThat(cluster.catalog.documents()).isEmpty();
  }

  private void outlastTheLease() {
    cluster.sleep(Duration.ofMillis(2 * cluster.catalog.upload(id).orElseThrow().getLeaseMillis()));
  }

  private String beginAgain() {
    return coordinator.run(() -> coordinator.uploads().begin(REQUEST, 0)).upload();
  }

  private static Delivery unnamed() {
    return new Delivery(Optional.empty(), () -> false, () -> false, true);
  }

  private Version put(Delivery delivery) {
    var request =
        new Uploads.Request(
            "ada", "d", "key", OptionalLong.empty(), Format.XML, 0, Optional.empty(), delivery);
    return coordinator.run(() -> put(request, new ByteArrayInputStream(FIRST.source())));
  }

  private Version put(ByteArrayInputStream body) {
    try {
      return coordinator.uploads().put(REQUEST, null, body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void theFirstRangeBringsTheDtdThatTheUploadWasBegunWith() {
    byte[] dtd = "<!ATTLIST a currency CDATA 'EUR'>".getBytes(UTF_8);
    assertFinal("SOURCE_CHANGED", () -> send(FIRST, 0, OptionalLong.empty(), dtd));
    var other = new Uploads.Request("ada", "d", "other", OptionalLong.empty(), Format.XML, 0);
    id = coordinator.run(() -> coordinator.uploads().begin(other, Envelope.checksum(dtd))).upload();
    assertFinal("SOURCE_CHANGED", () -> send(FIRST, 0));
    assertThat(send(FIRST, 0, OptionalLong.empty(), dtd).complete()).isTrue();
  }

  @Test
  void aSourceWithTheSameChecksumIsStillAnother() {
    Map<Integer, String> seen = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    String second;
    String first;
    do {
      second = "<r>%016x</r>".formatted(random.nextLong());
      first = seen.put(Envelope.checksum(second.getBytes(UTF_8)), second);
    } while (first == null);
    put(first);
    String other = second;
    assertFinal("SOURCE_CHANGED", () -> put(other));
  }

  @Test
  void tooManySmallRangesAreRefusedAndLoseNothing() {
    int saved = (int) send(FIRST, 0, OptionalLong.of(50_000)).saved().getFirst().end();
    long used = cluster.catalog.progress(id).values().stream().mapToLong(ByteString::size).sum();
    int room = 1_000;
    for (int part = 0; part < 3; part++) {
      byte[] filler = new byte[(int) ((3 << 20) - used - room) / 3];
      cluster.catalog.saveProgress(id, 1, "filler-" + part, ByteString.copyFrom(filler));
    }
    assertFinal(
        "TOO_MANY_RANGES",
        () ->
            IntStream.range(1, 20)
                .forEach(at ->
                    send(FIRST, saved + 7_000 * at, OptionalLong.of(saved + 7_000L * at + 6_000))));
    assertThat(send(FIRST, saved).complete()).isTrue();
    invariants.exact(commit(FIRST), FIRST);
  }

  /** An earlier attempt must not commit under a later one's condition, nor its drafts linger. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 1})
  void anUploadWhoseConditionHasFailedEndsWhenItIsBegunAgain(long condition) {
    LongFunction<String> begin =
        version -> {
          var ifMatch = version < 0 ? OptionalLong.empty() : OptionalLong.of(version);
          var request = new Uploads.Request("ada", "d", "guarded", ifMatch, Format.XML, 0);
          return coordinator.run(() -> coordinator.uploads().begin(request, 0)).upload();
        };
    id = begin.apply(0);
    send(FIRST, 0);
    put("<r/>");
    if (condition == 1) {
      assertThat(begin.apply(condition)).isNotEqualTo(id);
    } else {
      assertFinal("VERSION_MISMATCH", () -> begin.apply(condition));
    }
    assertThat(cluster.catalog.uploadStates(List.of(id))).containsExactly(Upload.State.ABORTED);
    assertFinal("VERSION_MISMATCH", () -> commit(FIRST));
  }

  /** Its first slice takes longer to arrive than either kind of lease lasts. */
  @ParameterizedTest
  @ValueSource(strings = {"", "slow"})
  void aSourceThatTricklesInKeepsItsUploadOpen(String key) {
    Sample sample = Sample.xml("<r>" + "<a/>".repeat(60) + "</r>");
    var request = new Uploads.Request("ada", "d", key, OptionalLong.empty(), Format.XML, 0);
    var body =
        new ByteArrayInputStream(sample.source()) {
          @Override
          public synchronized int read(byte[] into, int at, int length) {
            coordinator.process.sleep(Duration.ofSeconds(key.isEmpty() ? 100 : 10));
            return super.read(into, at, Math.min(length, 30));
          }
        };
    invariants.exact(put(request, body), sample);
  }

  private void put(String source) {
    var _ = put(REQUEST, new ByteArrayInputStream(source.getBytes(UTF_8)));
  }

  private Version put(Uploads.Request request, InputStream body) {
    return coordinator.run(() -> {
      try {
        return coordinator.uploads().put(request, null, body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private static Sample withCurrency(String currency) {
    return Sample.xml(
        "<!DOCTYPE r [<!ENTITY c '%s'>]><r>%s</r>"
            .formatted(currency, "<p>&c;</p>".repeat(20_000)));
  }

  private static Sample withOddValueAt(int place) {
    StringBuilder text = new StringBuilder("<r>");
    for (int row = 0; row < 20_000; row++) {
      text.append("<a v='").append(row == place ? 5 : row % 2 * 9).append("'/>");
    }
    return Sample.xml(text + "</r>");
  }

  private UploadStatus send(Sample sample, int start) {
    return send(sample, start, OptionalLong.empty());
  }

  private UploadStatus send(Sample sample, int start, OptionalLong stop) {
    return send(sample, start, stop, null);
  }

  private UploadStatus send(Sample sample, int start, OptionalLong stop, byte @Nullable [] dtd) {
    var body = new ByteArrayInputStream(sample.source(), start, sample.source().length - start);
    return coordinator.run(() -> {
      try {
        return coordinator.uploads().send("ada", id, start, stop, dtd, body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  /** Sends most of a whole body, and returns the status after it. */
  private UploadStatus breakOff(Sample sample) {
    InputStream broken =
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw new IOException("broken");
          }

          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            return read();
          }
        };
    var body =
        new SequenceInputStream(
            new ByteArrayInputStream(sample.source(), 0, sample.source().length - 1), broken);
    return coordinator.run(() -> {
      assertThatThrownBy(() -> coordinator.uploads().put(REQUEST, null, body)).hasMessage("broken");
      UploadStatus status = coordinator.uploads().status("ada", id);
      assertThat(status.complete()).isFalse();
      return status;
    });
  }

  private Version commit() {
    return coordinator.run(() -> coordinator.uploads().commit("ada", id, OptionalLong.empty()));
  }

  private Version commit(Sample sample) {
    return coordinator.run(() -> coordinator.uploads().commit("ada", id, sample.checksum()));
  }

  private static void assertRetryable(String code, ThrowingCallable call) {
    assertRefused(code, true, call);
  }

  private static void assertFinal(String code, ThrowingCallable call) {
    assertRefused(code, false, call);
  }

  private static void assertRefused(String code, boolean retryable, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SpinecutException.class,
            e -> {
              assertThat(e.code()).isEqualTo(code);
              assertThat(e.retryable()).isEqualTo(retryable);
            });
  }
}
