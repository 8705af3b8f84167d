package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.group;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.Samples.worker;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Changes;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.security.Tokens;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogViewTest {
  private static final Group MOVED = group(1L, 2L, 4L);

  private final Catalog catalog = InProcessCatalog.create(() -> 0);
  private final CatalogView view = new CatalogView(catalog);

  @Test
  void onlyTheNewestFormatCountsAsUpgraded() {
    CatalogState state = new CatalogState(new MemoryStore());
    CatalogView rising = new CatalogView(new CatalogClient(state::apply, new Random(1)));
    for (int format = 2; format <= CatalogState.FORMAT; format++) {
      state.apply(Command.newBuilder().setRaiseFormat(format).build());
      rising.refresh();
      assertThat(rising.isUpgraded()).isEqualTo(format == CatalogState.FORMAT);
    }
  }

  @Test
  void itLearnsTheDocumentsOfPlacementsFromBeforeAnUpgrade() {
    CatalogState state = new CatalogState(new MemoryStore());
    Catalog older = new CatalogClient(state::apply, new Random(1));
    CatalogView rising = new CatalogView(older);
    state.apply(state.raiseTo(5));
    registerWorkers(older, 3);
    String own = Samples.ingest(older, "own").getUploadId();
    Samples.ingest(older, "other");
    rising.refresh();
    state.apply(state.raiseTo(CatalogState.FORMAT));
    rising.refresh();
    assertThat(rising.placements())
        .filteredOn(it -> rising.isOf(it, "own"::equals))
        .map(it -> it.getUploadId())
        .containsExactly(own);
  }

  @Test
  void followsMembersAndTheirDisks() {
    registerWorkers(catalog, 3);
    assertThat(view.refresh()).isTrue();
    assertThat(view.refresh()).isFalse();
    catalog.setMemberState("w1", 1, Member.State.DRAINING);
    catalog.register(worker(1).toBuilder().setDiskId(11).build());
    catalog.removeMember("w2");
    assertRefused("DISK_CHANGED", () -> catalog.setMemberState("w1", 1, Member.State.DEAD));
    assertRefused(
        "DISK_IN_USE", () -> catalog.register(worker(4).toBuilder().setDiskId(3).build()));
    view.refresh();
    assertThat(view.members()).isEqualTo(catalog.members()).hasSize(2);
    assertThat(view.holder(1)).isEmpty();
    assertThat(view.holder(11).orElseThrow().getState()).isEqualTo(Member.State.DRAINING);
  }

  @Test
  void followsTheFullSizeClusterPageByPage() {
    registerWorkers(catalog, 1_000);
    Random random = new Random(1);
    Version last = Version.getDefaultInstance();
    for (int document = 0; document < 40; document++) {
      Placement.Builder placement = Placement.newBuilder();
      for (int group = 0; group < 4_096; group++) {
        long first = 1L + random.nextInt(998);
        placement.addGroups(group(first, first + 1, first + 2));
      }
      random.ints(40_000, 0, 4_096).forEach(placement::addChunkGroups);
      Upload upload = begin(catalog, "doc" + document, "");
      last = catalog.commit(upload.getId(), 1, placement.build(), ByteString.EMPTY);
    }
    assertThat(catalog.changes(0, 0).getMore()).isTrue();
    assertThat(view.placement(last).getChunkGroupsCount()).isEqualTo(40_000);
    assertThat(view.placements()).hasSize(40);
    assertThat(catalog.changes(0, view.revision()).getSerializedSize()).isLessThan(8);
    catalog.removeDocument("doc0");
    view.refresh();
    assertThat(view.placements()).hasSize(39);
  }

  @Test
  void aRepairSendsOnlyItsGroupsAndEveryFollowerHasTheSamePlacement() {
    CatalogState state = new CatalogState(new MemoryStore());
    Catalog own = new CatalogClient(state::apply, new Random(1));
    Catalog older =
        new CatalogClient(
            it -> state.apply(it.toBuilder().setSenderFormat(4).build()), new Random(2));
    state.apply(Command.newBuilder().setRaiseFormat(4).build());
    registerWorkers(own, 4);
    Placement large =
        Placement.newBuilder().addAllGroups(Collections.nCopies(12_000, group(1L, 2L, 3L))).build();
    Version version = own.commit(begin(own, "doc", "").getId(), 1, large, ByteString.EMPTY);
    String id = version.getUploadId();
    assertThat(own.changePlacement(id, moves(0, 1))).containsExactly(MOVED);
    state.apply(Command.newBuilder().setRaiseFormat(5).build());
    CatalogView follower = new CatalogView(own);
    CatalogView olderFollower = new CatalogView(older);
    follower.refresh();
    olderFollower.refresh();

    assertThat(own.changePlacement(id, moves(1, 2))).containsExactly(MOVED);
    assertThat(older.changePlacement(id, moves(2, 3))).containsExactly(MOVED);
    assertThat(own.changes(0, follower.revision()).getSerializedSize()).isLessThan(200);
    assertThat(older.changes(0, follower.revision()).getGroupsList()).isEmpty();
    List<Runnable> steps =
        List.of(
            () -> {},
            () -> own.changePlacement(id, moves(3, 11_000)),
            () -> own.noteConversion(id, 7),
            () -> own.changePlacement(id, moves(11_000, 11_001)),
            () -> own.removeDocument("doc"));
    for (Runnable step : steps) {
      step.run();
      for (CatalogView each : List.of(follower, olderFollower, new CatalogView(own))) {
        each.refresh();
        assertThat(each.placements().equals(own.placement(id).stream().toList())).isTrue();
      }
    }
  }

  private static List<GroupChange> moves(int from, int to) {
    var move = GroupChange.newBuilder().setExpected(group(1L, 2L, 3L)).setReplacement(MOVED);
    return IntStream.range(from, to).mapToObj(index -> move.setGroup(index).build()).toList();
  }

  @Test
  void aNewTokenWorksThoughADeposedLeaderServesTheFeed() {
    CatalogView lagging = new CatalogView(withStaleFeed(new AtomicInteger()));
    assertThat(lagging.authenticate(Tokens.generate())).isEmpty();
    String secret = Tokens.generate();
    Token token = catalog.addToken(USER, Token.Role.READ, Tokens.hash(secret));
    assertThat(lagging.authenticate(secret)).contains(token);
    catalog.revokeToken(token.getId());
    assertThat(lagging.authenticate(secret)).isEmpty();
  }

  @Test
  void aViewThatHasNotBeenFollowedTrustsNoTokenThatItKnows() {
    String secret = Tokens.generate();
    Token token = catalog.addToken(USER, Token.Role.READ, Tokens.hash(secret));
    CatalogView lagging = new CatalogView(withStaleFeed(new AtomicInteger()));
    lagging.refresh();
    assertThat(lagging.authenticateCurrently(secret)).contains(token);
    catalog.revokeToken(token.getId());
    lagging.refresh();
    assertThat(lagging.authenticate(secret)).contains(token);
    assertThat(lagging.authenticateCurrently(secret)).isEmpty();
  }

  @Test
  void unknownSecretsShareTheirLogEntries() {
    AtomicInteger entries = new AtomicInteger();
    CatalogView lagging = new CatalogView(withStaleFeed(entries));
    try (ExecutorService strangers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 1_000; i++) {
        strangers.execute(() -> lagging.authenticate(Tokens.generate()));
      }
    }
    assertThat(entries.get()).isBetween(1, 250);
  }

  /** Its feed stands still, and its log lists the tokens. */
  private Catalog withStaleFeed(AtomicInteger entries) {
    Changes stale = catalog.changes(0, 0);
    return new CatalogClient(
        command -> {
          if (command.hasGetChanges()) {
            return Result.newBuilder().setChanges(stale).build();
          }
          entries.incrementAndGet();
          return Result.newBuilder().addAllTokens(catalog.tokens()).build();
        },
        new Random(1));
  }

  @Test
  void aTokenWorksAtOnceAndStaysRevoked() {
    String secret = Tokens.generate();
    Token token = catalog.addToken(USER, Token.Role.WRITE, Tokens.hash(secret));
    assertThat(view.authenticate(secret)).contains(token);
    assertThat(view.authenticate(Tokens.generate())).isEmpty();
    catalog.revokeToken(token.getId());
    catalog.addToken(USER, Token.Role.ADMIN, Tokens.hash(secret));
    assertThat(catalog.authenticate(secret)).isEmpty();
    view.refresh();
    assertThat(view.authenticate(secret)).isEmpty();
  }
}
