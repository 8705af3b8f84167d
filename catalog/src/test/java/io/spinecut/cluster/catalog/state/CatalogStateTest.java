package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.worker;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.BackupPage;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state machine below the client: repeats, clocks, restores and determinism. */
class CatalogStateTest {
  private static final long WALL = 1_800_000_000_000L;

  private final MemoryStore store = new MemoryStore();
  private final CatalogState state = new CatalogState(store);
  private Command.Stamp stamp = stamp(1, 0, WALL);

  @BeforeEach
  void addWorkers() {
    IntStream.rangeClosed(1, 3).forEach(n -> apply(Command.newBuilder().setRegister(worker(n))));
  }

  @Test
  void aLateRepeatOfARemovalSparesTheNextVersion() {
    apply(open("a", "doc", "", 1_000));
    apply(commitOf("a"));
    Command.Builder remove = remove("doc").setRequestId("once");
    Result first = apply(remove);
    apply(open("b", "doc", "", 1_000));
    apply(commitOf("b"));
    assertThat(apply(remove)).isEqualTo(first);
    assertThat(stateOf("b")).isEqualTo(Upload.State.COMMITTED);
  }

  @Test
  void aConversionStaysOutOfTheLogUntilEveryVoterKnowsIt() {
    Command convert =
        Command.newBuilder()
            .setSenderFormat(CatalogState.FORMAT)
            .setConvert(Command.Convert.newBuilder().setUploadId("a"))
            .build();
    assertThat(state.read(convert).orElseThrow().getRefusal().getCode()).isEqualTo("OLDER_VOTERS");
    apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT));
    assertThat(state.read(convert)).isEmpty();
  }

  @Test
  void leasesIgnoreWallClocksAndOtherLeadersClocks() {
    apply(open("a", "doc", "", 1_000));
    for (Command.Stamp next :
        List.of(
            stamp(1, 400, WALL * 2),
            stamp(2, 9_000_000, 0),
            stamp(2, 8_000_000, 0),
            stamp(1, 7_000_000, WALL),
            stamp(1, 7_000_599, WALL))) {
      stamp = next;
      assertThat(stateOf("a")).isEqualTo(Upload.State.OPEN);
    }
    stamp = stamp(1, 7_000_600, 0);
    assertThat(stateOf("a")).isEqualTo(Upload.State.ABORTED);
  }

  @Test
  void aRestoreForgetsTokensAndTakesOnlyIdsMadeAfterIt() {
    var token = Token.newBuilder().setUser(USER).setHash(TokenTable.hash("secret"));
    apply(Command.newBuilder().setAddToken(token));
    apply(open("open", "doc", "", 1_000));
    apply(open("rows", Conventions.RESULTS, "", 1_000));
    state.markRestored();
    Command changes =
        Command.newBuilder().setGetChanges(Command.Since.getDefaultInstance()).build();
    assertThat(state.read(changes)).isEmpty();

    assertThat(apply(changes.toBuilder()).getChanges().getTokensList())
        .singleElement()
        .matches(Token::getRevoked);
    assertThat(apply(Command.newBuilder().setAddToken(token)).getTokens(0).getRevoked()).isTrue();
    stamp = stamp(1, 1_000_000, WALL);
    assertRefused("NO_SUCH_DOCUMENT", () -> apply(remove("doc")));
    assertThat(stateOf("open")).isEqualTo(Upload.State.ORPHANED);
    assertThat(stateOf("rows")).isEqualTo(Upload.State.ABORTED);
    assertRefused("ID_PREDATES_RESTORE", () -> apply(open("a", "doc", "key", 1_000)));
    assertRefused("ID_PREDATES_RESTORE", () -> apply(open("a", "doc", uuid(WALL), 1_000)));
    assertThat(apply(open("a", "doc", uuid(WALL + 1), 1_000)).hasUpload()).isTrue();
    assertThat(apply(open("b", "doc", "r" + WALL + "-key", 1_000)).hasUpload()).isTrue();
  }

  @Test
  void aSecondRestoreNumbersAboveADocumentThatGotManyVersionsASecond() {
    apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT));
    CatalogState again = restoredCopy();
    state.markRestored();
    long last = 0;
    for (int version = 0; version < 100; version++) {
      apply(open("u" + version, "doc", "", 1_000));
      last = apply(commitOf("u" + version)).getVersions(0).getNumber();
    }

    Command.Stamp aSecondLater = stamp(2, 0, WALL + 1_000);
    again.apply(open("a", "doc", "", 1_000).setStamp(aSecondLater).build());
    assertThat(again.apply(commitOf("a").setStamp(aSecondLater).build()).getVersions(0).getNumber())
        .isGreaterThan(last);
  }

  @Test
  void aRestoreDeletesNothingThatALaterAppendNames() {
    apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT));
    apply(open("first", "doc", "", 1_000));
    apply(commitOf("first"));
    apply(keepOne("doc"));
    apply(open("second", "doc", "", 1_000));
    apply(appendOf("second", "first"));
    apply(open("later", "doc", "", 1_000));
    state.markRestored();
    apply(open("other", "doc", "", 1_000));
    apply(appendOf("other", "second"));
    assertThat(Stream.of("first", "second", "later").map(this::stateOf))
        .containsExactly(Upload.State.SHARED, Upload.State.COMMITTED, Upload.State.ORPHANED);
  }

  private Command.Builder appendOf(String upload, String base) {
    Command.Builder commit = commitOf(upload);
    commit.getCommitBuilder().setBase(base).addShared(base);
    return commit;
  }

  /** The backup can't tell whether the retention was lifted after it. */
  @ParameterizedTest
  @ValueSource(ints = {4, CatalogState.FORMAT})
  void aRestoreSuspendsARetentionUntilItIsSetAgain(int formatOfBackup) {
    apply(Command.newBuilder().setRaiseFormat(formatOfBackup));
    for (String document : List.of("doc", "removed", "emptied")) {
      apply(open(document, document, "", 1_000));
      apply(commitOf(document));
      apply(keepOne(document));
    }
    state.markRestored();
    apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT));
    apply(open("b", "doc", "", 1_000));
    apply(commitOf("b"));
    assertThat(stateOf("doc")).isEqualTo(Upload.State.COMMITTED);
    assertThat(suspendedRetentions()).isEqualTo(3);

    apply(remove("removed"));
    apply(
        Command.newBuilder()
            .setRemove(Command.VersionName.newBuilder().setDocument("emptied").setNumber(1)));
    apply(keepOne("doc"));
    assertThat(stateOf("doc")).isEqualTo(Upload.State.DELETED);
    assertThat(suspendedRetentions()).isZero();
  }

  private long suspendedRetentions() {
    return apply(Command.newBuilder().setGetChanges(Command.Since.getDefaultInstance()))
        .getChanges()
        .getSuspendedRetentions();
  }

  private static Command.Builder keepOne(String document) {
    return Command.newBuilder()
        .setSetRetention(Command.Retention.newBuilder().setDocument(document).setKeepVersions(1));
  }

  @Test
  void theHistoryHasTheNewestQueryFirstThoughTheClockWentBack() {
    apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT));
    apply(open("a", "doc", "", 1_000));
    apply(commitOf("a"));
    apply(pinOf("earlier"));
    stamp = stamp(1, 1, WALL - 86_400_000);
    apply(pinOf("later"));
    assertThat(apply(Command.newBuilder().setListQueries(USER)).getQueriesList())
        .extracting(QueryEntry::getId)
        .containsExactly("later", "earlier");
  }

  @Test
  void aRestoreRefusesAnIdThatWasUsedSinceTheBackupWhateverItsClientsClockSaid() {
    apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT));
    apply(open("a", "doc", "", 1_000));
    apply(commitOf("a"));
    CatalogState restored = restoredCopy();
    Command.Builder pin = pinOf(uuid(WALL + 60_000));
    apply(pin);

    restored.apply(testimonyOf(WALL + 60_000).setStamp(stamp(2, 0, WALL + 1_000)).build());
    assertThat(restored.apply(pin.build()).getRefusal().getCode()).isEqualTo("ID_PREDATES_RESTORE");
    assertThat(restored.apply(pinOf(uuid(WALL + 60_001)).build()).hasQuery()).isTrue();
  }

  @Test
  void aWitnessThatComesLateEndsSuchAQueryBeforeItsAnswer() {
    apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT));
    apply(open("a", "doc", "", 1_000));
    apply(commitOf("a"));
    state.markRestored();
    String id = uuid(WALL + 60_000);
    apply(pinOf(id));

    Command.Builder first =
        testimonyOf(WALL + 60_000)
            .setSenderFormat(CatalogState.FORMAT)
            .setGetChanges(Command.Since.getDefaultInstance());
    assertThat(state.read(first.build())).as("it must enter the log").isEmpty();
    apply(first);
    assertThat(state.read(first.build())).isPresent();
    var name = Command.QueryName.newBuilder().setUser(USER).setId(id);
    var record = Command.RecordAnswer.newBuilder().setQuery(name).setAnswer(bytes("2"));
    assertThat(apply(Command.newBuilder().setRecord(record)).getQuery().getState())
        .isEqualTo(QueryEntry.State.EXPIRED);
  }

  private static Command.Builder testimonyOf(long idTime) {
    return Command.newBuilder()
        .setTick(Command.None.getDefaultInstance())
        .setTestimony(Testimony.newBuilder().addUsed(IdSpans.of(0, idTime)));
  }

  private CatalogState restoredCopy() {
    MemoryStore backup = new MemoryStore();
    pages(store).stream()
        .flatMap(page -> page.getEntriesList().stream())
        .forEach(entry -> backup.put(entry.getKey(), entry.getValue()));
    CatalogState restored = new CatalogState(backup);
    restored.markRestored();
    return restored;
  }

  private static Command.Builder pinOf(String id) {
    return Command.newBuilder().setPin(Command.Pin.newBuilder().setQuery(query(id, "doc")));
  }

  @Test
  void aVoterThatRestartsFromSnapshotsStaysEqualToOneThatNeverDoes(@TempDir Path dir)
      throws IOException {
    RocksStore.loadLibrary(dir.resolve("lib"));
    BackupFile.write(dir.resolve("backup"), pages(store).iterator());
    RocksStore disk = RocksStore.open(dir.resolve("0"));
    BackupFile.read(dir.resolve("backup"), disk);
    CatalogState twin = new CatalogState(disk);
    Random random = new Random(7);
    int refused = 0;
    long millis = 0;
    for (int step = 1; step <= 20_000; step++) {
      millis += random.nextInt(500) == 0 ? 1_000_000_000 : random.nextInt(20);
      Command command =
          anyCommand(random, step).setStamp(stamp(1 + step / 999, millis, WALL)).build();
      Result result = state.apply(command);
      assertThat(twin.apply(command)).isEqualTo(result);
      refused += result.hasRefusal() ? 1 : 0;
      if (step % 2_000 == 0) {
        disk.checkpoint(dir.resolve("at" + step));
        disk.close();
        disk = RocksStore.open(dir.resolve("at" + step));
        twin = new CatalogState(disk);
        assertThat(pages(disk)).isEqualTo(pages(store));
      }
    }
    disk.close();
    assertThat(refused).isBetween(1_000, 15_000);
  }

  private static Command.Builder anyCommand(Random random, int step) {
    String document = "d" + random.nextInt(3);
    String upload = "u" + (step / 10 + random.nextInt(3));
    String id = "q" + (step / 10 + random.nextInt(3));
    var name = Command.QueryName.newBuilder().setUser(USER).setId(id);
    var record = Command.RecordAnswer.newBuilder().setQuery(name).setAnswer(bytes("a" + step));
    var pin = Command.Pin.newBuilder().setQuery(query(id, "d" + (id.hashCode() & 1)));
    Command.Builder command = Command.newBuilder();
    return switch (random.nextInt(12)) {
      case 0, 1 -> open(upload, document, "k" + (step / 30), random.nextInt(500));
      case 2, 3 -> commitOf(upload).setRequestId("r" + step / 3);
      case 4, 5, 6 -> command.setPin(pin.setLeaseMillis(random.nextInt(500)));
      case 7, 8 -> command.setRecord(record.setKeepMillis(random.nextInt(5_000)));
      case 9 -> command.setCancel(name);
      case 10 -> random.nextInt(8) == 0 ? remove(document) : command.setListQueries(USER);
      default ->
          command.setSetRetention(
              Command.Retention.newBuilder()
                  .setDocument(document)
                  .setKeepVersions(random.nextInt(3)));
    };
  }

  private static List<BackupPage> pages(Store source) {
    List<BackupPage> pages = new ArrayList<>();
    BackupFile.pages(source, pages::add);
    return pages;
  }

  private static Command.Builder open(String id, String document, String key, long leaseMillis) {
    var upload = Upload.newBuilder().setId(id).setDocument(document).setLeaseMillis(leaseMillis);
    return Command.newBuilder()
        .setBeginUpload(Command.BeginUpload.newBuilder().setUpload(upload).setKey(key));
  }

  private static Command.Builder commitOf(String id) {
    var placement = placement().toBuilder().setUploadId(id);
    return Command.newBuilder()
        .setCommit(Command.Commit.newBuilder().setAttempt(1).setPlacement(placement));
  }

  private static Command.Builder remove(String document) {
    return Command.newBuilder().setRemove(Command.VersionName.newBuilder().setDocument(document));
  }

  private static Command.Stamp stamp(long clock, long monotonic, long wall) {
    return Command.Stamp.newBuilder()
        .setClockId(clock)
        .setMonotonicMillis(monotonic)
        .setWallMillis(wall)
        .build();
  }

  private static String uuid(long millis) {
    return new UUID(millis << 16 | 0x7000, Long.MIN_VALUE).toString();
  }

  private Upload.State stateOf(String id) {
    return apply(Command.newBuilder().setGetUpload(id)).getUpload().getState();
  }

  private Result apply(Command.Builder command) {
    return Refusals.orThrow(state.apply(command.setStamp(stamp).build()));
  }
}
