package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.onCollection;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.catalog.state.QueryVersions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which versions a reader of several documents gets, and for how long it keeps them. */
class ReadersTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final MemoryStore store = new MemoryStore();
  private CatalogState state = new CatalogState(store);
  private final Catalog catalog = new CatalogClient(this::apply, new Random(1));
  private long millis;
  private long leader;
  private long skew;
  private long jump;

  private Result apply(Command command) {
    var stamp =
        Command.Stamp.newBuilder()
            .setClockId(leader)
            .setMonotonicMillis(++millis)
            .setWallMillis(millis + skew)
            .setJumpMillis(jump);
    jump = 0;
    return state.apply(command.toBuilder().setStamp(stamp).build());
  }

  private void raiseTo(int format) {
    apply(state.raiseTo(format));
    registerWorkers(catalog, 3);
  }

  private void pass(Duration time) {
    millis += time.toMillis();
    for (int commands = 0; commands < 50; commands++) {
      catalog.members();
    }
  }

  private Upload.State stateOf(Version version) {
    return catalog.upload(version.getUploadId()).orElseThrow().getState();
  }

  private static List<String> names(List<Version> versions) {
    return versions.stream().map(it -> it.getDocument() + ":" + it.getNumber()).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, CatalogState.FORMAT})
  void aReaderWithoutAnIdGetsACollectionOfOneMoment(int format) {
    raiseTo(format);
    ingest(catalog, "log-live");
    catalog.setRetention("log-live", 1);
    CatalogClient.Transport rotating =
        command -> {
          ingest(catalog, "log-" + millis);
          ingest(catalog, "log-live");
          return apply(command);
        };
    var read =
        new CatalogClient(rotating, new Random(2))
            .resolve(onCollection("", "log-live", "log-*"), LEASE);

    assertThat(read.named()).hasSize((int) read.own().getNumber());
    ingest(catalog, "log-live");
    assertThat(stateOf(read.own())).isEqualTo(Upload.State.REMOVED);
    pass(LEASE);
    assertThat(stateOf(read.own())).isEqualTo(Upload.State.DELETED);
    assertThat(catalog.recentQueries(USER)).isEmpty();
  }

  @Test
  void aFormatWithoutCollectionsRefusesThemAndUsesUpNoId() {
    raiseTo(4);
    List<Version> both = List.of(ingest(catalog, "a"), ingest(catalog, "b"));
    QueryEntry asked = onCollection("q", "a", "*");
    assertRefused("OLDER_VOTERS", () -> catalog.resolve(asked, LEASE));
    assertRefused("OLDER_VOTERS", () -> catalog.pin(asked, LEASE));
    assertRefused("OLDER_VOTERS", () -> catalog.holdAll(both, LEASE));
    raiseTo(CatalogState.FORMAT);
    assertThat(catalog.pin(asked, LEASE).getNamedList()).isEqualTo(both);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, CatalogState.FORMAT})
  void onlyWhoeverRunsAQueryIsSentItsVersionsDescriptions(int format) {
    raiseTo(format);
    List<Version> all = new ArrayList<>();
    for (int at = 100; at < 200; at++) {
      String upload = begin(catalog, "d" + at, "").getId();
      all.add(catalog.commit(upload, 1, placement(), bytes("i".repeat(10_000))));
    }
    QueryEntry pinned = catalog.pin(onCollection("q", "d100", "d*"), LEASE);
    assertThat(catalog.renew(pinned, LEASE).getNamedList()).isEqualTo(all);
    QueryEntry adopted = catalog.renew(catalog.query(USER, "q").orElseThrow(), LEASE);
    assertThat(adopted.getNamedList()).isEqualTo(all);

    QueryEntry listed = catalog.recentQueries(USER).getFirst();
    assertThat(names(listed.getNamedList())).isEqualTo(names(all));
    assertThat(listed.getSerializedSize()).isLessThan(20_000);
  }

  /** The format rises midway, so that holds of both kinds meet. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void filesStayWhileAQueryIsUnansweredAndNoLonger(int seed) {
    Random random = new Random(seed);
    raiseTo(5);
    List<Version> stored = new ArrayList<>();
    List<QueryEntry> running = new ArrayList<>();
    for (String name : List.of("d0", "d1", "d2")) {
      stored.add(ingest(catalog, name));
      catalog.setRetention(name, 1);
    }
    for (int step = 0; step < 200; step++) {
      raiseTo(step < 10 * seed ? 5 : CatalogState.FORMAT);
      String name = "d" + random.nextInt(3);
      String latest = catalog.resolve(name, 0, Duration.ZERO).getUploadId();
      int at = random.nextInt(Math.max(1, running.size()));
      switch (running.isEmpty() ? 0 : random.nextInt(8)) {
        case 0, 1 -> running.add(catalog.pin(onCollection("q" + step, name, "d*"), LEASE));
        case 2 -> running.set(at, catalog.renew(running.get(at), LEASE));
        case 3 -> catalog.cancel(USER, running.remove(at).getId());
        case 4 -> stored.add(ingest(catalog, name));
        case 5 ->
            stored.add(
                catalog.convert(
                    latest, placement().toBuilder().setChunkFormat(4).build(), bytes("")));
        case 6 -> catalog.resolve(onCollection("", name, "d*"), LEASE);
        default -> pass(LEASE.multipliedBy(2).dividedBy(3));
      }
      for (QueryEntry pinned : running) {
        List<Version> now = catalog.query(USER, pinned.getId()).orElseThrow().getNamedList();
        assertThat(names(now)).isEqualTo(names(pinned.getNamedList()));
        assertThat(now).map(this::stateOf).doesNotContain(Upload.State.DELETED);
      }
    }
    List.of("d0", "d1", "d2").forEach(catalog::removeDocument);
    pass(LEASE);
    assertThat(stored).map(this::stateOf).containsOnly(Upload.State.DELETED);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void rowsAreHeldForARequestThatFindsItsIdAnswered(boolean isCollection, boolean isConverted) {
    raiseTo(CatalogState.FORMAT);
    Version files = ingest(catalog, "a");
    ingest(catalog, "b");
    catalog.setRetention("a", 1);
    QueryEntry asked = isCollection ? onCollection("q", "a", "*") : query("q", "a");
    catalog.pin(asked, LEASE);
    var read = QueryVersions.of(catalog.record(USER, "q", bytes("rows"), Duration.ofDays(1)));
    if (isConverted) {
      files = catalog.convert(files.getUploadId(), placement(), bytes(""));
    }
    pass(LEASE);

    catalog.pin(asked, LEASE, Proposal.newBuilder().setRowsMillis(LEASE.toMillis()).build());
    ingest(catalog, "a");
    for (int renewals = 0; renewals < 3; renewals++) {
      pass(LEASE.multipliedBy(2).dividedBy(3));
      assertThat(catalog.resolveAgain(USER, read, Duration.ZERO).own().getUploadId())
          .isEqualTo(files.getUploadId());
      catalog.holdForRows(USER, read, LEASE);
    }
    pass(LEASE);
    assertThat(stateOf(files)).isEqualTo(Upload.State.DELETED);
  }

  private List<String> asOf(long time, QueryEntry asked) {
    QueryEntry dated = asked.toBuilder().setId("q" + millis).setAsOf(time).build();
    List<Version> read = catalog.resolve(dated, LEASE).all();
    assertThat(read).contains(catalog.pin(dated, LEASE).getVersion());
    return names(read);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, CatalogState.FORMAT})
  void aTimeHoldsForEveryDocumentAndNeverSkipsWhatIsRemoved(int formatOfTheWrites) {
    raiseTo(formatOfTheWrites);
    ingest(catalog, "a");
    long first = ingest(catalog, "b").getCommittedAt();
    long second = ingest(catalog, "a").getCommittedAt();
    ingest(catalog, "a");
    long third = ingest(catalog, "b").getCommittedAt();
    long fourth = ingest(catalog, "c").getCommittedAt();
    catalog.removeVersion("a", 2);
    catalog.removeDocument("c");
    raiseTo(CatalogState.FORMAT);

    QueryEntry all = onCollection("", "a", "*");
    assertRefused("NO_SUCH_VERSION", () -> asOf(-1, all));
    assertThat(asOf(first, all)).containsExactly("a:1", "b:1");
    assertRefused("NO_SUCH_VERSION", () -> asOf(second, query("", "a")));
    assertThat(asOf(third, all)).containsExactly("a:3", "b:2");
    assertRefused("NO_SUCH_VERSION", () -> asOf(fourth, all));
    assertThat(asOf(fourth, all.toBuilder().setVisible("a").build())).containsExactly("a:3");
    catalog.removeVersion("a", 3);
    assertThat(asOf(millis, all)).containsExactly("a:1", "b:2");

    var later = QueryEntry.Name.newBuilder().setName("b").setVersion(2);
    assertRefused("BAD_REQUEST", () -> asOf(first, all.toBuilder().addNames(later).build()));
    assertRefused("BAD_REQUEST", () -> asOf(first - 1, all.toBuilder().addNames(later).build()));
  }

  @Test
  void aDocumentAsOfATimeCanBeComparedWithItsLaterVersion() {
    raiseTo(CatalogState.FORMAT);
    long then = ingest(catalog, "a").getCommittedAt();
    ingest(catalog, "a");
    QueryEntry.Builder asked = query("", "a").toBuilder().setAsOf(then);
    asked.addNamesBuilder().setName("a");
    asked.addNamesBuilder().setName("a").setVersion(2);
    assertThat(catalog.resolve(asked.build(), LEASE).own().getNumber()).isOne();

    asked.addNamesBuilder().setName("a");
    assertRefused("BAD_REQUEST", () -> catalog.resolve(asked.build(), LEASE));
  }

  @Test
  void aRemovalFromBeforeTheUpgradeCountsFromItsOwnTime() {
    raiseTo(5);
    ingest(catalog, "a");
    ingest(catalog, "a");
    catalog.pin(query("holds", "a"), LEASE);
    long before = ++millis;
    catalog.removeVersion("a", 2);
    long afterwards = ++millis;
    long third = ingest(catalog, "a").getCommittedAt();
    raiseTo(CatalogState.FORMAT);
    assertRefused("NO_SUCH_VERSION", () -> asOf(before, query("", "a")));
    assertThat(asOf(afterwards, query("", "a"))).containsExactly("a:1");
    assertThat(asOf(third, query("", "a"))).containsExactly("a:3");
  }

  @Test
  @ExpectedToFail("writes9/09: a snapshot of an earlier format has no time of a removal")
  void soDoesOneFromBeforeTheLastSnapshot() {
    raiseTo(5);
    ingest(catalog, "a");
    catalog.removeVersion("a", ingest(catalog, "a").getNumber());
    long afterwards = ++millis;
    state = new CatalogState(store);
    raiseTo(CatalogState.FORMAT);
    assertThat(asOf(afterwards, query("", "a"))).containsExactly("a:1");
  }

  @Test
  void butItDoesFromTheNextCommitOfAnyDocument() {
    raiseTo(5);
    ingest(catalog, "a");
    ingest(catalog, "a");
    long before = ++millis;
    catalog.removeVersion("a", 2);
    long between = ingest(catalog, "b").getCommittedAt();
    long third = ingest(catalog, "a").getCommittedAt();
    state = new CatalogState(store);
    raiseTo(CatalogState.FORMAT);
    assertRefused("NO_SUCH_VERSION", () -> asOf(before, query("", "a")));
    assertThat(asOf(between, query("", "a"))).containsExactly("a:1");
    assertThat(asOf(third, query("", "a"))).containsExactly("a:3");
  }

  @Test
  @ExpectedToFail("k/74: an unanswered ID keeps its version from retention for a week")
  void anAbandonedQueryLetsGoOfATrimmedVersionWithinADay() {
    raiseTo(CatalogState.FORMAT);
    Version old = ingest(catalog, "a");
    catalog.pin(query("q", "a"), LEASE);
    ingest(catalog, "a");
    catalog.setRetention("a", 1);
    pass(Duration.ofDays(1));
    assertThat(stateOf(old)).isEqualTo(Upload.State.DELETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredCatalogDoesNotGuessAtTheTimeThatItHasLost(boolean acceptsLoss) {
    raiseTo(CatalogState.FORMAT);
    ingest(catalog, "a");
    long backup = millis;
    millis += 1_000;
    leader++;
    if (acceptsLoss) {
      var lost = Testimony.newBuilder().setMark(state.lastMark().toBuilder().setIndex(1_000));
      var none = Command.None.getDefaultInstance();
      apply(Command.newBuilder().setTick(none).setTestimony(lost).build());
      leader++;
      apply(Command.newBuilder().setRequestId("1").setAcceptLoss(none).build());
    } else {
      state.markRestored();
    }
    LongFunction<QueryVersions> asOf =
        time ->
            catalog.resolve(onCollection("", "a", "*").toBuilder().setAsOf(time).build(), LEASE);
    assertThat(names(asOf.apply(backup).all())).containsExactly("a:1");
    assertRefused("NO_SUCH_VERSION", () -> asOf.apply(backup + 500));
    assertThat(names(asOf.apply(millis).all())).containsExactly("a:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseBackupIsFromBeforeTheUpgrade(boolean byThisRelease) {
    raiseTo(5);
    long saved = ingest(catalog, "a").getCommittedAt();
    pass(LEASE);
    long backup = millis;
    millis += 1_000;
    leader++;
    if (byThisRelease) {
      CatalogState.markRestored(store);
      state = new CatalogState(store);
    } else {
      state.markRestored();
    }
    catalog.members();
    apply(state.raiseTo(CatalogState.FORMAT));
    LongFunction<QueryVersions> asOf =
        time -> catalog.resolve(query("", "a").toBuilder().setAsOf(time).build(), LEASE);
    assertThat(names(asOf.apply(byThisRelease ? backup : saved).all())).containsExactly("a:1");
    assertRefused("NO_SUCH_VERSION", () -> asOf.apply(backup + 500));
    assertThat(names(asOf.apply(millis).all())).containsExactly("a:1");
  }

  @Test
  void norDoesOneThatHadSeveralLeadersAfterItWentBackInTime() {
    raiseTo(CatalogState.FORMAT);
    ingest(catalog, "a");
    long image = millis;
    var tick = Command.newBuilder().setTick(Command.None.getDefaultInstance());
    var unknown = state.lastMark().toBuilder().setLineage(7).setIndex(1_000);
    for (int leaders = 0; leaders < 4; leaders++) {
      millis += 1_000;
      leader++;
      if (leaders == 2) {
        tick.setTestimony(Testimony.newBuilder().setMark(unknown));
      }
      apply(tick.build());
    }
    apply(tick.clearTestimony().setRequestId("1").setAcceptLoss(tick.getTick()).build());
    LongFunction<QueryVersions> asOf =
        time -> catalog.resolve(query("", "a").toBuilder().setAsOf(time).build(), LEASE);
    assertThat(names(asOf.apply(image).all())).containsExactly("a:1");
    for (long lost = 500; lost < 4_000; lost += 1_000) {
      long time = image + lost;
      assertRefused("NO_SUCH_VERSION", () -> asOf.apply(time));
    }
  }

  /** Returns a true time at which the new version is the latest. */
  private long ingestUnderASkewOf(long skew) {
    jump = Math.max(0, skew - this.skew);
    this.skew = skew;
    ingest(catalog, "a");
    pass(LEASE);
    long during = millis;
    pass(LEASE);
    return during;
  }

  @ParameterizedTest
  @ValueSource(ints = {-400, -1, 1, 400})
  void aClockThatIsWrongForAWhileChangesNoOtherTimesAnswer(int days) {
    millis = 1_000 * DAY;
    raiseTo(CatalogState.FORMAT);
    long first = ingestUnderASkewOf(0);
    long second = ingestUnderASkewOf(0);
    long unseen = ingestUnderASkewOf(days * DAY);
    QueryEntry asked = query("", "a");
    assertThat(asOf(first, asked)).containsExactly("a:1");
    assertThat(asOf(second, asked)).containsExactly("a:2");
    assertThat(asOf(unseen + skew, asked)).containsExactly("a:3");

    long fourth = ingestUnderASkewOf(0);
    ingestUnderASkewOf(0);
    assertThat(asOf(first, asked)).containsExactly("a:1");
    assertThat(asOf(second, asked)).containsExactly("a:2");
    assertRefused("NO_SUCH_VERSION", () -> asOf(unseen, asked));
    assertThat(asOf(fourth, asked)).containsExactly("a:4");
    assertThat(asOf(millis + 5_000, asked)).containsExactly("a:5");
    assertThat(asOf(millis + 900 * DAY, asked)).containsExactly("a:5");
  }

  @Test
  void aTrueTimeIsNotAnsweredFromBeforeAJumpAhead() {
    raiseTo(CatalogState.FORMAT);
    ingest(catalog, "b");
    long first = ingestUnderASkewOf(0);
    pass(Duration.ofDays(2));
    long second = ingestUnderASkewOf(DAY);
    assertRefused("NO_SUCH_VERSION", () -> asOf(second, query("", "a")));
    assertThat(asOf(second, query("", "b"))).containsExactly("b:1");
    assertThat(asOf(first, query("", "a"))).containsExactly("a:1");
    assertThat(asOf(second + skew, query("", "a"))).containsExactly("a:2");
  }

  @Test
  void aJumpThatNoVoterSawCountsAsAnOutage() {
    raiseTo(CatalogState.FORMAT);
    ingestUnderASkewOf(0);
    skew = DAY;
    leader++;
    long second = ingestUnderASkewOf(DAY);
    assertThat(asOf(second, query("", "a"))).containsExactly("a:1");
    assertThat(asOf(second + skew, query("", "a"))).containsExactly("a:2");
  }

  @Test
  void aTimeAfterTheLastCommitsGetsTheLatestVersionThoughTheClockIsBehind() {
    millis = 2 * DAY;
    raiseTo(CatalogState.FORMAT);
    long first = ingestUnderASkewOf(-DAY);
    ingestUnderASkewOf(-DAY);
    assertThat(asOf(first, query("", "a"))).containsExactly("a:2");
  }

  @Test
  void aTimeThatTheClockShowedTwiceIsRefusedOnlyIfTheVersionsDiffer() {
    millis = DAY;
    raiseTo(CatalogState.FORMAT);
    ingest(catalog, "b");
    long once = ingestUnderASkewOf(0);
    long twice = ingestUnderASkewOf(0);
    ingestUnderASkewOf(-LEASE.toMillis() * 3 / 2);
    assertThat(asOf(once, query("", "a"))).containsExactly("a:1");
    assertRefused("NO_SUCH_VERSION", () -> asOf(twice, query("", "a")));
    assertThat(asOf(twice, query("", "b"))).containsExactly("b:1");
  }

  @Test
  void aTimeInAnOutageHasTheVersionFromBeforeIt() {
    raiseTo(CatalogState.FORMAT);
    ingest(catalog, "a");
    long outage = millis + DAY;
    millis += 2 * DAY;
    leader++;
    ingest(catalog, "a");
    assertThat(asOf(outage, query("", "a"))).containsExactly("a:1");
  }

  @Test
  void aVersionFromAClockThatWentBackIsStillTheLaterOne() {
    raiseTo(CatalogState.FORMAT);
    millis += 1_000;
    ingest(catalog, "a");
    millis -= 500;
    ingest(catalog, "a");
    assertThat(asOf(2_000, query("", "a"))).containsExactly("a:2");
  }
}
