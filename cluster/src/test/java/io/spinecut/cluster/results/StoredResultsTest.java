package io.spinecut.cluster.results;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.worker;
import static io.spinecut.cluster.catalog.state.Conventions.FILES_PART;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.Reads;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.results.proto.Bytes;
import io.spinecut.cluster.results.proto.GetRequest;
import io.spinecut.cluster.results.proto.PutRequest;
import io.spinecut.cluster.results.proto.ResultsGrpc;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.proto.FileNames;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Reading;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.ColumnSurvey;
import io.spinecut.results.store.Pile;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a coordinator believes about the cluster may be old, and decides nothing about a result. */
class StoredResultsTest {
  private static final byte[] ROWS = {1, 2, 3};
  private static final ResultName NAME = new ResultName(USER, "q", "pin", 1, true, Reads.UNKNOWN);

  private final AtomicLong millis = new AtomicLong();
  private final Catalog catalog = InProcessCatalog.create(millis::get);
  private final CatalogView view = new CatalogView(catalog);
  private final Keeper keeper = new Keeper();
  private final RpcServer server =
      RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(keeper));
  private final Channels channels = Channels.forTransfers(TestIdentity.NODE);
  private final StoredResults results = new StoredResults(catalog, view, channels::get);
  private final Run run;
  private final String files;

  /** Stands for all three workers. */
  private static final class Keeper extends ResultsGrpc.ResultsImplBase {
    final Map<String, ByteString> files = new ConcurrentHashMap<>();
    final Set<Long> written = ConcurrentHashMap.newKeySet();
    volatile String failure = "";

    @Override
    public void put(PutRequest request, StreamObserver<Bytes> reply) {
      files.put(request.getFile(), ByteString.copyFrom(request.getContent().toByteArray()));
      Replies.unary(
          reply,
          () -> {
            if (!failure.isEmpty() && request.getDisk() != 1) {
              throw SpinecutException.unavailable(failure, "as the test wants");
            }
            written.add(request.getDisk());
            return Bytes.getDefaultInstance();
          });
    }

    @Override
    public void get(GetRequest request, StreamObserver<Bytes> reply) {
      Replies.unary(
          reply,
          () -> {
            if (!failure.isEmpty()) {
              throw SpinecutException.unavailable(failure, "as the test wants");
            }
            return Bytes.newBuilder()
                .setData(files.getOrDefault(request.getFile(), ByteString.EMPTY))
                .build();
          });
    }
  }

  StoredResultsTest() {
    for (int number = 1; number <= 3; number++) {
      catalog.register(worker(number).toBuilder().setAddress(server.address()).build());
    }
    view.refresh();
    store();
    files =
        Records.parse(catalog.progress(NAME.upload(0)).getOrDefault("table", ByteString.EMPTY))
            .orElseThrow()
            .getFiles();
    run = Run.holding(ROWS, results.shelfOf(files));
  }

  @AfterEach
  void stop() {
    channels.close();
    server.close();
  }

  @Test
  void holdersThatAreThoughtDeadAreAsked() {
    takeAllForDead();

    assertThat(read(results)).isEqualTo(ROWS);
  }

  @Test
  void ifTheyDoNotReplyTheRowsAreComputedAgainButNotCalledLost() {
    takeAllForDead();
    keeper.failure = "NODE_UNREACHABLE";

    assertRefused("RESULT_HOLDERS_DOWN", () -> read(results));
    assertThat(results.find(NAME)).isEmpty();
  }

  @Test
  void norAreTheyByACoordinatorThatHasNotHeardOfTheHolders() {
    var behind = new StoredResults(catalog, new CatalogView(catalog), channels::get);

    assertRefused("RESULT_HOLDERS_DOWN", () -> read(behind));
  }

  @Test
  void holdersThatAreOnlyOutOfReachCostNoSecondRun() {
    keeper.failure = "NODE_UNREACHABLE";

    assertRefused("RESULT_UNAVAILABLE", () -> read(results));
    assertThat(results.find(NAME)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"NO_COPY", "DISK_FAILED"})
  void rowsAreLostWhenEveryHolderSaysSo(String failure) {
    keeper.failure = failure;

    assertRefused("RESULT_LOST", () -> read(results));
    assertThat(results.find(NAME)).isEmpty();
  }

  @Test
  void aFormThatWasNeverStoredCostsItsDeletionOneCall() {
    AtomicLong calls = new AtomicLong();
    Catalog counting =
        (Catalog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Catalog.class},
                (_, method, arguments) -> {
                  calls.incrementAndGet();
                  return method.invoke(catalog, arguments);
                });
    var absent = new ResultName(USER, "q", "pin", 0, true, Reads.UNKNOWN);
    new StoredResults(counting, view, channels::get).release(List.of(absent), catalog);
    assertThat(calls).hasValue(1);
  }

  @Test
  void aResultThatIsStoredAgainKeepsItsFirstTypes() {
    var name = new ResultName(USER, "prices", "pin", 1, true, Reads.UNKNOWN);
    for (int places : List.of(2, 5)) {
      var _ =
          results.store(
              name,
              () -> false,
              shelf -> {
                StoredTable table = StoredTable.of(List.of("price"), List.of(), shelf);
                table.widenColumns(List.of(ColumnSurvey.of(Set.of(Column.Type.INTEGER), places)));
                return resultOf(table);
              });
      var elsewhere = new StoredResults(catalog, view, channels::get);
      assertThat(elsewhere.find(name).orElseThrow().table().columns().getFirst().places())
          .isEqualTo(2);
      results.release(List.of(name), catalog);
      millis.addAndGet(Duration.ofHours(2).toMillis());
    }
  }

  @Test
  void aVoterThatLagsNeitherHidesAResultThatWasStoredAgainNorKeepsIt() {
    results.release(List.of(NAME), catalog);
    store();
    var elsewhere = new StoredResults(lagging(), view, channels::get);

    assertThat(elsewhere.find(NAME)).isPresent();
    elsewhere.release(List.of(NAME), catalog);
    assertThat(catalog.uploadStates(List.of(NAME.upload(1)))).containsExactly(Upload.State.ABORTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDeletionThatTheUseOfOneFormOvertookDeletesNeither(int used) {
    List<ResultName> forms =
        List.of(NAME, new ResultName(USER, "q", "pin", 1, false, Reads.UNKNOWN));
    var _ = results.store(forms.getLast(), () -> false, StoredResultsTest::emptyTable);
    Token token = catalog.addToken(USER, Token.Role.ADMIN, Tokens.hash(Tokens.generate()));
    Precondition.Builder precondition =
        Precondition.newBuilder()
            .setTokenId(token.getId())
            .setRevision(catalog.changes(0, 0).getRevision());
    assertThat(results.confirm(forms.get(used))).isPresent();

    assertRefused(
        "REQUEST_OVERTAKEN", () -> results.release(forms, catalog.under(precondition.build())));
    assertThat(forms).allMatch(form -> results.confirm(form).isPresent());

    precondition.setRevision(catalog.changes(0, 0).getRevision());
    results.release(forms, catalog.under(precondition.build()));
    assertThat(forms).noneMatch(form -> results.confirm(form).isPresent());
  }

  @Test
  void norDoesOneThatAUseOvertakesOnItsWayToTheCatalog() {
    List<ResultName> forms =
        List.of(NAME, new ResultName(USER, "q", "pin", 1, false, Reads.UNKNOWN));
    var _ = results.store(forms.getLast(), () -> false, StoredResultsTest::emptyTable);
    Token token = catalog.addToken(USER, Token.Role.ADMIN, Tokens.hash(Tokens.generate()));
    long revision = catalog.changes(0, 0).getRevision();
    Catalog conditional =
        catalog.under(
            Precondition.newBuilder().setTokenId(token.getId()).setRevision(revision).build());
    InvocationHandler usingFirst =
        (_, method, arguments) -> {
          var _ = results.confirm(NAME);
          try {
            return method.invoke(conditional, arguments);
          } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
          }
        };
    Class<?>[] types = {Catalog.class};
    var slow = (Catalog) Proxy.newProxyInstance(getClass().getClassLoader(), types, usingFirst);

    assertRefused("REQUEST_OVERTAKEN", () -> results.release(forms, slow));
    assertThat(forms).allMatch(form -> results.confirm(form).isPresent());
  }

  @Test
  void theFilesOfAnAttemptThatNeverEndsGoWithItsRuns() {
    assertRefused(
        "RESULT_LOST",
        () ->
            results.store(
                new ResultName(USER, "stalled", "pin", 1, true, Reads.UNKNOWN),
                () -> false,
                shelf -> {
                  millis.addAndGet(Duration.ofMinutes(6).toMillis());
                  catalog.members();
                  return emptyTable(shelf);
                }));
    assertThat(results.confirm(NAME)).as("a recorded result").isPresent();
  }

  @Test
  void aRunThatWaitsForItsMergeOutlivesTwoLosses() {
    keeper.written.clear();
    storeRun();
    assertThat(keeper.written).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @ParameterizedTest
  @CsvSource({
    "DISK_FULL, NO_ROOM_FOR_RESULT",
    "WORKER_DRAINING, RESULT_UNAVAILABLE",
    "NODE_UNREACHABLE, RESULT_UNAVAILABLE"
  })
  void oneCopyOfItIsNotEnough(String failure, String refusal) {
    keeper.failure = failure;
    assertRefused(refusal, this::storeRun);
  }

  @Test
  void theLossOfARoundsOnlyCopyCostsARetryAndNoRows() {
    try (StoredResults.Temporary round = results.temporary(USER, Reads.UNKNOWN)) {
      keeper.failure = "DISK_FULL";
      keeper.written.clear();
      Run only = Run.holding(ROWS, round.shelf());
      assertThat(keeper.written).hasSize(1);

      keeper.failure = "NO_COPY";
      assertThatThrownBy(() -> only.content(round.shelf()))
          .isInstanceOfSatisfying(SpinecutException.class, e -> assertThat(e.retryable()).isTrue());
    }
  }

  @Test
  void workersThatHaveReturnedExcuseNoCopy() {
    ResultName name = new ResultName(USER, "long", "pin", 1, true, Reads.UNKNOWN);
    setStateOfTwo(Member.State.DEAD);
    view.refresh();
    assertRefused(
        "RESULT_UNAVAILABLE", () -> storeLarge(name, () -> setStateOfTwo(Member.State.ACTIVE)));
    assertThat(results.find(name)).isEmpty();

    setStateOfTwo(Member.State.DEAD);
    view.refresh();
    storeLarge(name, () -> {});
    assertThat(results.find(name)).isPresent();
  }

  @Test
  void aResultTellsTheCatalogItsFiles() {
    ResultName name = new ResultName(USER, "large", "pin", 1, true, Reads.UNKNOWN);
    keeper.files.clear();
    storeLarge(name, () -> {});
    String upload = results.find(name).orElseThrow().files();
    assertThat(catalog.uploadsWithFiles()).containsExactly(upload);
    ByteString list = catalog.progress(upload).getOrDefault(FILES_PART, ByteString.EMPTY);
    assertThat(Envelope.unwrap(list.toByteArray(), FileNames.parser()).getFilesList())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(keeper.files.keySet());
  }

  @Test
  void ofTwoAttemptsSideBySideOnlyOneKeepsItsFiles() {
    ResultName name = new ResultName(USER, "twice", "pin", 1, true, Reads.UNKNOWN);
    storeLarge(name, () -> storeLarge(name, () -> {}));
    assertThat(catalog.uploadsWithFiles())
        .containsExactly(results.confirm(name).orElseThrow().files());
  }

  @Test
  @Timeout(60)
  void filesThatWereLostGoOnceTheRowsAreStoredAgain() throws InterruptedException {
    keeper.failure = "NO_COPY";
    assertRefused("RESULT_LOST", () -> read(results));
    assertThat(catalog.uploadStates(List.of(files))).containsExactly(Upload.State.OPEN);
    keeper.failure = "";
    store();
    while (catalog.uploadStates(List.of(files)).contains(Upload.State.OPEN)) {
      Thread.sleep(5);
    }
    assertThat(results.confirm(NAME)).isPresent();
  }

  @Test
  void aDownloadFindsCopiesOnAWorkerThatCameAfterItBegan() {
    Shelf shelf = results.shelfOf(files);
    Keeper added = new Keeper();
    added.files.putAll(keeper.files);
    try (var other = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(added))) {
      catalog.register(worker(4).toBuilder().setAddress(other.address()).build());
      view.refresh();
      keeper.failure = "NO_COPY";
      assertThat(run.content(shelf)).isEqualTo(ROWS);
    }
  }

  @Test
  void workersThatGoOnRefusingAndAreNotMarkedDeadCountAsFull() {
    var shelves = new Shelves(channels::get, 0, null, () -> millis.get() * 1_000_000);
    Shelf shelf = shelves.open(results.shelfOf(files).address());
    for (int outage = 0; outage < 2; outage++) {
      keeper.failure = "NODE_UNREACHABLE";
      assertRefused("RESULT_UNAVAILABLE", () -> shelf.put(ROWS, true));
      millis.addAndGet(25_000);
      assertRefused("NO_ROOM_FOR_RESULT", () -> shelf.put(ROWS, true));
      keeper.failure = "";
      var _ = shelf.put(ROWS, true);
    }
  }

  @Test
  void workersThatRestartedAndFailAgainAreNotTakenToHaveRefusedAllAlong() {
    var shelves = new Shelves(channels::get, 0, null, () -> millis.get() * 1_000_000);
    keeper.failure = "NODE_UNREACHABLE";
    for (int crash = 0; crash < 2; crash++) {
      Shelf shelf = shelves.open(results.shelfOf(files).address());
      assertRefused("RESULT_UNAVAILABLE", () -> shelf.put(ROWS, true));
      millis.addAndGet(25_000);
      view.members().forEach(catalog::register);
      view.refresh();
    }
  }

  @Test
  void aResultLastsAnHourFromItsLastUseAndCanThenBeStoredAgain() {
    for (int use = 0; use < 3; use++) {
      millis.addAndGet(Duration.ofMinutes(59).toMillis());
      assertThat(new StoredResults(catalog, view, channels::get).confirm(NAME)).isPresent();
    }
    millis.addAndGet(Duration.ofMinutes(61).toMillis());
    assertThat(results.confirm(NAME)).as("on the coordinator that has it cached").isEmpty();
    assertThat(catalog.uploadStates(List.of(files, NAME.upload(0))))
        .containsOnly(Upload.State.ABORTED);
    store();
    assertThat(results.confirm(NAME).orElseThrow().files()).isNotEqualTo(files);
  }

  private void setStateOfTwo(Member.State state) {
    catalog.members().stream()
        .limit(2)
        .forEach(member -> catalog.setMemberState(member.getId(), member.getDiskId(), state));
  }

  private void storeLarge(ResultName name, Runnable meanwhile) {
    Buffer key = new Buffer(0);
    key.put(1);
    Buffer row = new Buffer(0);
    Cells.write(row, CellKind.STRING, "x".repeat(1 << 20));
    var _ =
        results.store(
            name,
            () -> false,
            shelf -> {
              Pile pile = new Pile(shelf, 1, true);
              pile.add(key, row);
              StoredTable table = StoredTable.of(List.of("v"), List.of(List.of(pile)), shelf);
              meanwhile.run();
              return resultOf(table);
            });
  }

  private void storeRun() {
    var _ =
        results.store(
            new ResultName(USER, "sorted", "pin", 1, true, Reads.UNKNOWN),
            () -> false,
            shelf -> {
              var _ = shelf.put(ROWS, false);
              return emptyTable(shelf);
            });
  }

  /** Its reads that bypass the log know of no upload. */
  private Catalog lagging() {
    return (Catalog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Catalog.class},
            (_, method, arguments) ->
                method.getName().equals("uploadStates")
                    ? Collections.nCopies(((List<?>) arguments[0]).size(), Upload.State.UNKNOWN)
                    : method.invoke(catalog, arguments));
  }

  private void store() {
    var _ = results.store(NAME, () -> false, StoredResultsTest::emptyTable);
  }

  private static Query.Result emptyTable(Shelf shelf) {
    return resultOf(StoredTable.of(List.of(), List.of(), shelf));
  }

  private static Query.Result resultOf(StoredTable table) {
    return new Query.Result(
        new Answer.Table(List.of(), List.of(), 0, 0), 0, Reading.NONE, List.of(), table);
  }

  private byte[] read(StoredResults through) {
    return through.guard(NAME, files, () -> run.content(through.shelfOf(files)));
  }

  private void takeAllForDead() {
    for (Member member : catalog.members()) {
      catalog.setMemberState(member.getId(), member.getDiskId(), Member.State.DEAD);
    }
    view.refresh();
  }
}
