package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.commit;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.Samples.worker;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.security.Tokens;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Users' changes that reach the catalog late, twice, or at the same moment as another. */
class PreconditionsTest {
  private final AtomicLong millis = new AtomicLong();
  private final Catalog catalog = InProcessCatalog.create(millis::get);
  private final Token admin = newAdmin(catalog);

  PreconditionsTest() {
    registerWorkers(catalog, 4);
    ingest(catalog, "doc");
    ingest(catalog, "doc");
  }

  @Test
  void aLateCopyOfARetentionRemovesNothingHoweverLateItIs() {
    Catalog pruning = withTicket();
    pruning.setRetention("doc", 1);
    withTicket().setRetention("doc", 0);
    ingest(catalog, "doc");

    pruning.setRetention("doc", 1);
    assertThat(versions()).containsExactly(2L, 3L);
    millis.addAndGet(Duration.ofDays(1).toMillis());
    assertRefused(Refusals.OVERTAKEN, () -> pruning.setRetention("doc", 1));
    assertThat(versions()).containsExactly(2L, 3L);
  }

  @Test
  void aRemovalThatWasGivenUpSparesWhatIsStoredAfterIt() {
    Catalog givenUp = withTicket();
    ingest(catalog, "doc");
    assertRefused(Refusals.OVERTAKEN, () -> givenUp.removeDocument("doc"));
    assertRefused(Refusals.OVERTAKEN, () -> givenUp.removeVersion("doc", 3));
    assertThat(versions()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void andAVersionThatIsAcknowledgedAgainAfterIt() {
    Upload upload = begin(catalog, "doc", "key");
    commit(catalog, upload);
    for (Runnable again :
        List.<Runnable>of(() -> begin(catalog, "doc", "key"), () -> commit(catalog, upload))) {
      Catalog givenUp = withTicket();
      again.run();
      assertRefused(Refusals.OVERTAKEN, () -> givenUp.removeDocument("doc"));
      assertRefused(Refusals.OVERTAKEN, () -> givenUp.removeVersion("doc", 3));
    }
    withTicket().removeVersion("doc", 3);
    assertThat(versions()).containsExactly(1L, 2L);
  }

  @Test
  void itAlsoSparesAnUploadThatIsBegunOrResumedAfterIt() {
    Catalog beforeTheBeginning = withTicket();
    begin(catalog, "doc", "key");
    assertRefused(Refusals.OVERTAKEN, () -> beforeTheBeginning.removeDocument("doc"));
    Catalog beforeTheResume = withTicket();
    Upload resumed = begin(catalog, "doc", "key");
    assertRefused(Refusals.OVERTAKEN, () -> beforeTheResume.removeDocument("doc"));

    withTicket().removeDocument("doc");
    assertRefused("UPLOAD_CLOSED", () -> commit(catalog, resumed));
  }

  @Test
  void aRepeatedRemovalGetsTheFirstResultAndAMistypedOneIsRefused() {
    Catalog removing = withTicket();
    ingest(catalog, "doc");
    removing.removeVersion("doc", 1);
    removing.removeVersion("doc", 1);
    assertRefused("NO_SUCH_VERSION", () -> removing.removeVersion("doc", 7));
    assertRefused("NO_SUCH_VERSION", () -> withTicket().removeVersion("doc", 1));
    assertThat(versions()).containsExactly(2L, 3L);
  }

  @Test
  void aRevokedTokenChangesNothing() {
    Catalog revoked = withTicket();
    newAdmin(catalog);
    catalog.revokeToken(admin.getId());
    assertRefused("TOKEN_INVALID", () -> revoked.removeDocument("doc"));
    assertRefused("TOKEN_INVALID", () -> newAdmin(revoked));
    assertThat(versions()).hasSize(2);
    assertThat(catalog.tokens()).hasSize(2);
  }

  @Test
  void anAppendDoesNotCommitWithOthersOnceItsTokenIsRevoked() {
    Token writer = newAdmin(catalog);
    String base = catalog.resolve("doc", 0, Duration.ZERO).getUploadId();
    Upload batch = begin(catalog, "doc", "");
    var joined =
        Command.Joined.newBuilder()
            .setUploadId(begin(catalog, "doc", "key").getId())
            .setTokenId(writer.getId());
    var sharing = new Catalog.Sharing(base, List.of(base), List.of(joined.build()));
    catalog.revokeToken(writer.getId());
    assertRefused(
        "TOKEN_INVALID",
        () -> catalog.commit(batch.getId(), 1, placement(), ByteString.EMPTY, sharing));
    assertThat(versions()).hasSize(2);
  }

  @Test
  void theLastCopyOfAppendsThatSharedAVersionGoesOnlyByForce() {
    assertThat(append(catalog, 2).getAppends()).isEqualTo(2);
    assertRefused("SHARED_VERSION", () -> withTicket().removeVersion("doc", 3));
    append(catalog, 0);
    append(catalog, 0);
    withTicket().removeVersion("doc", 5);
    withTicket().removeVersion("doc", 3);
    assertRefused("SHARED_VERSION", () -> withTicket().removeVersion("doc", 4));
    long whole = ingest(catalog, "doc").getNumber();
    withTicket().removeVersion("doc", whole);
    withTicket().removeVersion("doc", 4, true);
    withTicket().removeVersion("doc", 2);
    assertThat(versions()).containsExactly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "shared version: a catalog before format 8 didn't count a version's appends",
      withExceptions = AssertionError.class)
  void aVersionFromBeforeTheUpgradeTellsThatAppendsShareIt() {
    var state = new CatalogState(new MemoryStore());
    Catalog older =
        InProcessCatalog.create(
            millis::get, 0, it -> state.apply(it.hasRaiseFormat() ? state.raiseTo(7) : it));
    registerWorkers(older, 4);
    ingest(older, "doc");
    append(older, 2);
    state.apply(state.raiseTo(CatalogState.FORMAT));
    assertThat(older.resolve("doc", 0, Duration.ZERO).getAppends()).isEqualTo(2);
  }

  private static Version append(Catalog catalog, int joined) {
    String base = catalog.resolve("doc", 0, Duration.ZERO).getUploadId();
    List<Command.Joined> others =
        Stream.generate(() -> begin(catalog, "doc", "").getId())
            .limit(joined)
            .map(id -> Command.Joined.newBuilder().setUploadId(id).build())
            .toList();
    var sharing = new Catalog.Sharing(base, List.of(base), others);
    return catalog.commit(
        begin(catalog, "doc", "").getId(), 1, placement(), ByteString.EMPTY, sharing);
  }

  @Test
  void theLastAdminTokenStays() {
    Token other = newAdmin(catalog);
    withTicket().revokeToken(admin.getId());
    assertRefused("LAST_ADMIN_TOKEN", () -> withTicket().revokeToken(other.getId()));
    assertRefused("LAST_ADMIN_TOKEN", () -> catalog.revokeToken(other.getId()));
  }

  @Test
  void aDrainAndAWorkersHealthLeaveEachOtherAlone() {
    withTicket().setMemberState("w4", 4, Member.State.DRAINING);
    assertThat(catalog.setMemberState("w4", 4, Member.State.DEAD))
        .matches(MemberStates::isDraining)
        .matches(MemberStates::isDead);
    assertThat(withTicket().undoDrain("w4", 4).getState()).isEqualTo(Member.State.DEAD);
    assertThat(withTicket().setMemberState("w4", 4, Member.State.DRAINING))
        .matches(MemberStates::isDead);
    for (Member back :
        List.of(
            catalog.register(worker(4)), catalog.setMemberState("w4", 4, Member.State.ACTIVE))) {
      assertThat(MemberStates.isDraining(back)).isTrue();
      assertThat(MemberStates.isDead(back)).isFalse();
    }
  }

  @Test
  void aLateUndoLeavesALaterDrain() {
    Catalog late = withTicket();
    withTicket().setMemberState("w4", 4, Member.State.DRAINING);
    catalog.register(worker(4));
    assertRefused(Refusals.OVERTAKEN, () -> late.undoDrain("w4", 4));
  }

  @Test
  void onlyARetiredWorkerWithoutCopiesIsForgotten() {
    assertRefused("WORKER_IN_USE", () -> withTicket().removeMember("w4"));
    catalog.setMemberState("w1", 1, Member.State.DRAINING);
    assertRefused("WORKER_IN_USE", () -> withTicket().removeMember("w1"));
    catalog.setMemberState("w4", 4, Member.State.DRAINING);
    Catalog forgetting = withTicket();
    forgetting.removeMember("w4");
    forgetting.removeMember("w4");
    assertRefused("NO_SUCH_MEMBER", () -> withTicket().removeMember("w4"));
    assertThat(catalog.members()).hasSize(3);
  }

  @Test
  void theDrainOfADeadWorkerEndsWithItsDisk() {
    Member worker = catalog.members().getFirst();
    catalog.setMemberState(worker.getId(), worker.getDiskId(), Member.State.DEAD);
    catalog.drainLostDisk(worker.getId(), worker.getDiskId());
    assertThat(catalog.register(worker).getState()).isEqualTo(Member.State.DRAINING);
    assertThat(catalog.register(worker.toBuilder().setDiskId(77).build()).getState())
        .isEqualTo(Member.State.ACTIVE);

    catalog.setMemberState(worker.getId(), 77, Member.State.DEAD);
    catalog.setMemberState(worker.getId(), 77, Member.State.DRAINING);
    assertThat(catalog.register(worker.toBuilder().setDiskId(78).build()).getState())
        .isEqualTo(Member.State.DRAINING);
  }

  @Test
  void aDrainedWorkerThatWasForgottenComesBackDraining() {
    catalog.setMemberState("w4", 4, Member.State.DRAINING);
    withTicket().removeMember("w4");
    assertThat(catalog.register(worker(4)).getState()).isEqualTo(Member.State.DRAINING);

    withTicket().undoDrain("w4", 4);
    assertThat(catalog.register(worker(4)).getState()).isEqualTo(Member.State.ACTIVE);

    catalog.setMemberState("w4", 4, Member.State.DRAINING);
    withTicket().removeMember("w4");
    Member withNewDisk = worker(4).toBuilder().setDiskId(44).build();
    assertThat(catalog.register(withNewDisk).getState()).isEqualTo(Member.State.ACTIVE);
  }

  private Catalog withTicket() {
    return catalog.under(
        Precondition.newBuilder()
            .setTokenId(admin.getId())
            .setRevision(catalog.changes(0, 0).getRevision())
            .setTicket(UUID.randomUUID().toString())
            .build());
  }

  private static Token newAdmin(Catalog catalog) {
    return catalog.addToken(USER, Token.Role.ADMIN, Tokens.hash(Tokens.generate()));
  }

  private List<Long> versions() {
    return catalog.versions("doc").stream().map(Version::getNumber).toList();
  }
}
