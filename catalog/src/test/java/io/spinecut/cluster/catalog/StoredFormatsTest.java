package io.spinecut.cluster.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.BackupPage;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Counters;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.state.BackupFile;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.catalog.state.RocksStore;
import io.spinecut.cluster.catalog.state.Store;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Pins what {@link EveryCommand} gave in each format, by the build that published it. If a change
 * fails this, its rule needs a new format and a new file. Never write one of these again.
 */
class StoredFormatsTest {
  private static final ByteString TALLY = ByteString.copyFromUtf8("tally\0");
  private static final ByteString COUNTERS = ByteString.copyFromUtf8("counters\0");

  private record Entry(Command command, Result result) {}

  @TempDir Path dir;

  static Stream<String> builds() {
    return Stream.of("2-65baa26b", "3-889d63f6", "4", "5", "5-appends", "6", "7", "8");
  }

  @Test
  void theNewestFormatHasALogWithEveryCommand() throws IOException {
    unpack(Integer.toString(CatalogState.FORMAT));
    assertThat(builds()).contains(Integer.toString(CatalogState.FORMAT));
    assertThat(log("log-1").stream().map(entry -> entry.command.getActionCase()))
        .containsAll(EnumSet.complementOf(EnumSet.of(Command.ActionCase.ACTION_NOT_SET)));
  }

  @ParameterizedTest
  @MethodSource("builds")
  void aLogGivesTheSameResultsAndState(String build) throws IOException {
    unpack(build);
    MemoryStore store = new MemoryStore();
    CatalogState state = new CatalogState(store);
    replay(state, log("log-1"));
    finish(state, store);
  }

  @ParameterizedTest
  @MethodSource("builds")
  void soItDoesIfTheVoterStartsAgainFromItsOwnSnapshotAtEachEntry(String build) throws IOException {
    unpack(build);
    MemoryStore store = new MemoryStore();
    for (Entry entry : log("log-1")) {
      replay(new CatalogState(store), List.of(entry));
    }
    finish(new CatalogState(store), store);
  }

  @ParameterizedTest
  @MethodSource("builds")
  void soDoASnapshotAndTheRestOfTheLog(String build) throws IOException {
    unpack(build);
    RocksStore.loadLibrary(dir.resolve("lib"));
    try (RocksStore store = RocksStore.open(dir.resolve("snapshot"))) {
      finish(new CatalogState(store), store);
    }
  }

  @Test
  void anOldLogGivesTheSameResultsWhateverFormatItsSenderReads() throws IOException {
    unpack("3-889d63f6");
    MemoryStore store = new MemoryStore();
    CatalogState state = new CatalogState(store);
    for (Entry entry : log("log-1")) {
      Command upgraded = entry.command.toBuilder().setSenderFormat(CatalogState.FORMAT).build();
      assertThat(state.apply(upgraded)).as("%s", entry.command).isEqualTo(entry.result);
    }
    finish(state, store);
  }

  @Test
  void theTalliesThatCommandsKeepAreThoseThatAnUpgradeCounts() throws IOException {
    unpack("5");
    MemoryStore store = new MemoryStore();
    CatalogState state = new CatalogState(store);
    for (Entry entry : log("log-1")) {
      state.apply(entry.command);
      MemoryStore older = new MemoryStore();
      records(store).stream()
          .filter(record -> !record.getKey().startsWith(TALLY))
          .forEach(record -> older.put(record.getKey(), record.getValue()));
      Counters counters = Counters.parseFrom(requireNonNull(older.get(COUNTERS)));
      older.put(COUNTERS, counters.toBuilder().setFormat(4).build().toByteString());
      new CatalogState(older)
          .apply(Command.newBuilder().setRaiseFormat(5).setStamp(counters.getLastStamp()).build());
      assertThat(tallies(older)).as("%s", entry.command).isEqualTo(tallies(store));
    }
    assertThat(tallies(store)).hasSizeGreaterThan(3);
  }

  private static List<BackupPage.Entry> tallies(Store store) {
    return records(store).stream().filter(record -> record.getKey().startsWith(TALLY)).toList();
  }

  private void unpack(String build) throws IOException {
    StoredLogTest.unpack("every-command-" + build, dir);
  }

  private void finish(CatalogState state, Store store) throws IOException {
    state.markRestored();
    replay(state, log("log-2"));
    MemoryStore backup = new MemoryStore();
    BackupFile.read(dir.resolve("backup"), backup);
    assertThat(records(store)).isEqualTo(records(backup));
  }

  private static void replay(CatalogState state, List<Entry> log) {
    for (Entry entry : log) {
      assertThat(state.apply(entry.command)).as("%s", entry.command).isEqualTo(entry.result);
    }
  }

  private List<Entry> log(String name) throws IOException {
    List<Entry> entries = new ArrayList<>();
    var log = new ByteArrayInputStream(Files.readAllBytes(dir.resolve(name)));
    while (log.available() > 0) {
      entries.add(new Entry(Command.parseDelimitedFrom(log), Result.parseDelimitedFrom(log)));
    }
    return entries;
  }

  private static List<BackupPage.Entry> records(Store store) {
    List<BackupPage.Entry> records = new ArrayList<>();
    BackupFile.pages(store, page -> records.addAll(page.getEntriesList()));
    return records;
  }
}
