package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.group;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.onCollection;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Command.ActionCase;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.proto.WorkerList;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.catalog.state.Store;
import io.spinecut.cluster.security.Tokens;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the records that each command touches, in a large state and in one twice as large. */
class CommandCostTest {
  /** Fills two pages of any list. */
  private static final int MANY = 2_100;

  @Test
  void noCommandCostsMoreAsTheStateGrows() {
    Map<ActionCase, Long> costs = new Trial(MANY).costs();
    assertThat(costs.keySet())
        .containsAll(
            EnumSet.complementOf(EnumSet.of(ActionCase.ACTION_NOT_SET, ActionCase.ACCEPT_LOSS)));
    assertThat(new Trial(2 * MANY).costs()).containsAllEntriesOf(costs);
  }

  /** It reads their numbers, which a removal returns. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyVersionsGoAtOnceAndTheirRecordsLater(boolean byRetention) {
    Trial trial = new Trial(1_000);
    Catalog catalog = trial.catalog;
    trial.raiseFormat();
    registerWorkers(catalog, 3);
    List<Version> all = Stream.generate(() -> ingest(catalog, "doc")).limit(trial.size).toList();
    Version late = all.get(trial.size - 2);
    if (byRetention) {
      catalog.setRetention("doc", 1);
      catalog.setRetention("doc", 0);
    } else {
      assertThat(catalog.removeDocument("doc")).hasSize(trial.size);
    }
    Version next = ingest(catalog, "doc");

    assertRefused("NO_SUCH_VERSION", () -> catalog.resolve("doc", late.getNumber(), LEASE));
    assertRefused(
        "NO_SUCH_VERSION", () -> catalog.convert(late.getUploadId(), placement(), bytes("")));
    List<Version> left = byRetention ? List.of(all.getLast(), next) : List.of(next);
    assertThat(catalog.versions("doc")).isEqualTo(left);
    assertThat(trial.most.values()).allMatch(records -> records < 4L * trial.size);

    List<String> ids = all.stream().limit(trial.size - 1).map(Version::getUploadId).toList();
    for (int commands = 0; commands < 20; commands++) {
      catalog.members();
    }
    assertThat(catalog.uploadStates(ids)).containsOnly(Upload.State.DELETED);
    assertThat(catalog.versions("doc")).isEqualTo(left);
  }

  @Test
  void queriesOnOneCollectionShareWhatItsMembersCost() {
    Trial trial = withCollection(CatalogState.FORMAT);
    Catalog catalog = trial.catalog;
    catalog.renew(catalog.pin(onCollection("first", "d0", "d*"), LEASE), LEASE);
    trial.most.clear();
    QueryEntry second = catalog.pin(onCollection("second", "d0", "d*"), LEASE);
    assertThat(trial.most.remove(ActionCase.PIN)).isLessThan(4L * trial.size);

    catalog.renew(second, LEASE);
    trial.millis += LEASE.toMillis();
    catalog.record(USER, "second", bytes("1"), LEASE);
    assertThat(trial.most.values()).allMatch(records -> records < 100);
  }

  /** No two of these queries have the same versions. */
  @ParameterizedTest
  @ValueSource(ints = {5, CatalogState.FORMAT})
  void unattendedQueriesOnCollectionsAreReviewedOneAtATime(int format) {
    Trial trial = withCollection(format);
    for (int each = 0; each < 20; each++) {
      ingest(trial.catalog, "d0");
      trial.catalog.pin(onCollection("q" + each, "d0", "d*"), LEASE);
      trial.millis++;
    }
    trial.most.clear();
    trial.millis += LEASE.toMillis();
    IntStream.range(0, 30).forEach(_ -> trial.catalog.members());
    assertThat(trial.most.get(ActionCase.LIST_MEMBERS))
        .isBetween((long) trial.size, 30L * trial.size);
  }

  private static Trial withCollection(int format) {
    Trial trial = new Trial(1_000);
    trial.apply(Command.newBuilder().setRaiseFormat(format).build());
    registerWorkers(trial.catalog, 3);
    IntStream.range(0, trial.size).forEach(each -> ingest(trial.catalog, "d" + each));
    return trial;
  }

  private static final class Trial {
    private final CountingStore store = new CountingStore();
    private final CatalogState state = new CatalogState(store);
    private final Catalog catalog = new CatalogClient(this::apply, new Random(1));
    private final Map<ActionCase, Long> most = new EnumMap<>(ActionCase.class);
    private final int size;
    private long millis;

    Trial(int size) {
      this.size = size;
    }

    Map<ActionCase, Long> costs() {
      raiseFormat();
      registerWorkers(catalog, size);
      ingest(catalog, "held");
      String open = begin(catalog, "open", "").getId();
      for (int each = 10_000; each < 10_000 + size; each++) {
        ingest(catalog, "long");
        Samples.commit(catalog, begin(catalog, "d" + each, "key"));
        project("d" + each, 1);
        catalog.pin(query("q" + each, "held"), LEASE.dividedBy(2));
        catalog.addToken(USER, Token.Role.ADMIN, Tokens.hash("t" + each));
        catalog.saveProgress(open, 1, "p" + each, bytes("x"));
        catalog.beginResult("r" + each, USER, LEASE);
        catalog.saveProgress("r" + each, 1, Conventions.FILES_PART, bytes("x"));
      }
      Placement large =
          Placement.newBuilder().addAllGroups(Collections.nCopies(size, group(1L, 2L, 3L))).build();
      String wide = begin(catalog, "wide", "").getId();
      catalog.commit(wide, 1, large, ByteString.EMPTY);
      catalog.changePlacement(wide, List.of());
      most.clear();
      var move = GroupChange.newBuilder().setGroup(7).setExpected(group(1L, 2L, 3L));
      catalog.changePlacement(wide, List.of(move.setReplacement(group(1L, 2L, 4L)).build()));
      changeDocuments(open);
      useQueries();
      operate();
      readLists();
      SampleJob.takeEveryStep(catalog, "staged");
      millis += LEASE.toMillis() / 2;
      apply(Command.newBuilder().setTick(Command.None.getDefaultInstance()).build());
      return most;
    }

    private void project(String document, long version) {
      catalog.addProjection(ProjectionEntry.newBuilder().setDocument(document).setId("p").build());
      ingest(catalog, new ProjectionName(document, "p", version).toString());
    }

    private void changeDocuments(String open) {
      Version version = ingest(catalog, "long");
      project("long", version.getNumber());
      String id = version.getUploadId();
      var move = GroupChange.newBuilder().setExpected(group(1L, 2L, 3L));
      catalog.changePlacement(id, List.of(move.setReplacement(group(1L, 2L, 4L)).build()));
      catalog.placement(id);
      catalog.showUpload(id, USER);
      catalog.convert(id, placement(), bytes(""));
      catalog.resolve("long", Conventions.LATEST, LEASE);
      asAdmin().removeVersion("long", version.getNumber());
      asAdmin().setRetention("long", size - 1);
      ingest(catalog, "long");
      asAdmin().removeDocument("held");
      catalog.saveProgress(open, 1, "last", bytes("x"));
      catalog.progress("r10000");
      catalog.restore(Samples.restoreOf(catalog, "restored", 5));
      catalog.removeDocument("restored");
      asAdmin().endResults("subject", List.of("r10000"));
      catalog.abortUpload("r10001", 1, ByteString.EMPTY);
      Samples.beginPurge(catalog, "d10001");
      catalog.purge(Command.OnPurge.newBuilder().setDocument("d10001").build());
    }

    private void useQueries() {
      catalog.pin(query("q10000", "held"), LEASE);
      catalog.record(USER, "q10000", bytes("1"), LEASE);
      catalog.cancel(USER, "q10001");
      catalog.query(USER, "q10002");
      catalog.recentQueries(USER);
      catalog.resolve(onCollection("", "long", "d1000?"), LEASE);
    }

    private void operate() {
      raiseFormat();
      catalog.register(Samples.worker(5));
      catalog.recall(WorkerList.getDefaultInstance());
      catalog.setMemberState("w5", 5, Member.State.DEAD);
      asAdmin().removeMember("w5");
      assertRefused("WORKER_IN_USE", () -> asAdmin().removeMember("w1"));
      catalog.acquireLease("chore", "q1", Duration.ofSeconds(1));
      catalog.revokeToken(catalog.addToken(USER, Token.Role.ADMIN, Tokens.hash("new")).getId());
    }

    private void readLists() {
      assertThat(catalog.members()).hasSize(size - 1);
      assertThat(catalog.uploadsWithFiles()).hasSize(size - 1).doesNotHaveDuplicates();
      assertThat(Samples.usedKeys(catalog)).hasSize(size).doesNotHaveDuplicates();
      assertThat(catalog.tokens()).hasSize(size + 1);
      assertThat(catalog.documents()).hasSize(size + 2);
      assertThat(catalog.versions("long")).hasSize(size - 1);
      catalog.changes(0, catalog.changes(0, Long.MAX_VALUE).getRevision() - 1);
    }

    private Catalog asAdmin() {
      String token = catalog.authenticate("t10000").orElseThrow().getId();
      return catalog.under(
          Precondition.newBuilder().setTokenId(token).setRevision(Long.MAX_VALUE).build());
    }

    private void raiseFormat() {
      apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT).build());
    }

    private Result apply(Command command) {
      long before = store.records;
      var stamp = Command.Stamp.newBuilder().setMonotonicMillis(millis);
      Result result = state.apply(command.toBuilder().setStamp(stamp).build());
      most.merge(command.getActionCase(), store.records - before, Math::max);
      return result;
    }
  }

  private static final class CountingStore implements Store {
    private final Store store = new MemoryStore();
    long records;

    @Override
    public @Nullable ByteString get(ByteString key) {
      records++;
      return store.get(key);
    }

    @Override
    public void put(ByteString key, ByteString value) {
      records++;
      store.put(key, value);
    }

    @Override
    public void delete(ByteString key) {
      records++;
      store.delete(key);
    }

    @Override
    public @Nullable ByteString last(ByteString prefix) {
      records++;
      return store.last(prefix);
    }

    @Override
    public void scan(
        ByteString prefix, ByteString from, BiPredicate<ByteString, ByteString> visitor) {
      store.scan(
          prefix,
          from,
          (key, value) -> {
            records++;
            return visitor.test(key, value);
          });
    }
  }
}
