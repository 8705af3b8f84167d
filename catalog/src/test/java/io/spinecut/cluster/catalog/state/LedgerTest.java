package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.security.Tokens;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private long now;
  private final Catalog catalog = InProcessCatalog.create(() -> now);
  private final Version version;

  LedgerTest() {
    registerWorkers(catalog, 3);
    version = ingest(catalog, "doc");
  }

  @Test
  void anIdKeepsItsVersionItsTextAndItsFirstAnswer() {
    catalog.pin(query("q", "doc"), LEASE);
    ingest(catalog, "doc");
    assertThat(catalog.pin(query("q", "doc"), LEASE).getVersion()).isEqualTo(version);
    QueryEntry other = query("q", "doc").toBuilder().setText("count(//b)").build();
    assertRefused("QUERY_ID_CONFLICT", () -> catalog.pin(other, LEASE));

    catalog.record(USER, "q", bytes("1"), LEASE);
    assertThat(catalog.record(USER, "q", bytes("2"), LEASE).getAnswer()).isEqualTo(bytes("1"));
    assertThat(catalog.cancel(USER, "q").getState()).isEqualTo(QueryEntry.State.DONE);
    assertThat(catalog.pin(query("q", "doc"), LEASE).getAnswer()).isEqualTo(bytes("1"));
  }

  private static QueryEntry under(Token token, String id) {
    return query(id, "doc").toBuilder().setTokenId(token.getId()).build();
  }

  @Test
  void aRevokedTokenKeepsNoQueryRunningAndStartsNone() {
    Token token = catalog.addToken(USER, Token.Role.READ, Tokens.hash("secret"));
    catalog.pin(under(token, "running"), LEASE);
    catalog.pin(under(token, "answered"), LEASE);
    catalog.record(USER, "answered", bytes("1"), LEASE);
    assertThat(catalog.revokeToken(token.getId()))
        .map(QueryEntry::getId)
        .containsExactly("running");
    assertThat(catalog.record(USER, "running", bytes("1"), LEASE).getState())
        .isEqualTo(QueryEntry.State.CANCELLED);
    assertRefused("TOKEN_INVALID", () -> catalog.pin(under(token, "late"), LEASE));
  }

  @Test
  void everyonesListKeepsARunningQueryHoweverManyFollowIt() {
    Token token = catalog.addToken(USER, Token.Role.READ, Tokens.hash("secret"));
    catalog.pin(under(token, "long").toBuilder().setText("😀".repeat(9_000)).build(), LEASE);
    for (int number = 0; number < 2 * Conventions.RECENT_QUERIES; number++) {
      catalog.pin(under(token, "q" + number), LEASE);
      catalog.record(USER, "q" + number, bytes("1"), LEASE);
    }
    List<QueryEntry> listed = catalog.everyonesQueries();
    assertThat(listed).hasSize(Conventions.RECENT_QUERIES + 1);
    assertThat(listed).allMatch(it -> it.getAnswer().isEmpty());
    assertThat(listed.getLast().getText()).isEqualTo("😀".repeat(500) + "…");
    assertThat(listed.getLast().getLeaseLeftMillis()).isEqualTo(LEASE.toMillis());
  }

  private static QueryEntry.Builder naming(String id, String glob) {
    QueryEntry.Builder asked = query(id, "doc").toBuilder();
    asked.addNamesBuilder().setName(glob).setCollection(glob.contains("*"));
    return asked;
  }

  @Test
  void anIdKeepsAllOfItsVersionsUntilItIsAnswered() {
    Version first = ingest(catalog, "a-1");
    Version second = ingest(catalog, "a-2");
    ingest(catalog, "b");
    QueryEntry asked = naming("q", "a-*").build();
    assertThat(catalog.pin(asked, LEASE).getNamedList()).containsExactly(first, second, version);
    ingest(catalog, "a-1");
    ingest(catalog, "a-3");
    catalog.removeDocument("a-2");
    assertThat(catalog.pin(asked, LEASE).getNamedList()).containsExactly(first, second, version);
    assertThat(catalog.upload(second.getUploadId()).orElseThrow().getState())
        .isEqualTo(Upload.State.REMOVED);
    catalog.record(USER, "q", bytes("1"), LEASE);
    assertThat(catalog.upload(second.getUploadId()).orElseThrow().getState())
        .isEqualTo(Upload.State.DELETED);
  }

  @Test
  void anUnansweredIdIsTakenUpOnlyOnAllOfItsVersions() {
    Version first = ingest(catalog, "a");
    catalog.pin(naming("kept", "a").build(), LEASE);
    catalog.pin(naming("lost", "a").build(), LEASE);
    ingest(catalog, "a");
    now += Duration.ofDays(30).toMillis();
    assertThat(catalog.pin(naming("kept", "a").build(), LEASE).getNamedList())
        .containsExactly(first, version);
    catalog.removeVersion("a", first.getNumber());
    assertThat(catalog.pin(naming("lost", "a").build(), LEASE).getState())
        .isEqualTo(QueryEntry.State.EXPIRED);
  }

  @Test
  void anEarlyAnswerIsTakenOnlyIfItReadEveryVersion() {
    Version first = ingest(catalog, "a");
    Proposal early =
        Proposal.newBuilder()
            .setUploadId(version.getUploadId())
            .addNamedUploadIds(first.getUploadId())
            .addNamedUploadIds(version.getUploadId())
            .setAnswer(bytes("1"))
            .setKeepMillis(1_000)
            .build();
    assertThat(catalog.pin(naming("q", "a").build(), LEASE, early).getState())
        .isEqualTo(QueryEntry.State.DONE);
    ingest(catalog, "a");
    assertThat(catalog.pin(naming("r", "a").build(), LEASE, early).getState())
        .isEqualTo(QueryEntry.State.RUNNING);
  }

  @Test
  void aDocumentThatTheCallerMayNotSeeDoesNotExist() {
    ingest(catalog, "secret");
    assertThat(catalog.pin(naming("q", "*").setVisible("d*").build(), LEASE).getNamedList())
        .containsExactly(version);
    assertRefused(
        "NO_SUCH_DOCUMENT",
        () -> catalog.pin(naming("r", "secret").setVisible("d*").build(), LEASE));
    assertRefused(
        "NO_SUCH_DOCUMENT", () -> catalog.pin(naming("r", "s*").setVisible("d*").build(), LEASE));
    assertRefused(
        "NO_SUCH_DOCUMENT",
        () -> catalog.pin(naming("r", "secret").setVisible("s*").build(), LEASE));
    assertThat(catalog.query(USER, "r")).isEmpty();
  }

  @Test
  void aQueryReadsAtMostAThousandDocuments() {
    for (int at = 0; at < 999; at++) {
      ingest(catalog, "a-" + at);
    }
    assertThat(catalog.pin(naming("q", "a-*").build(), LEASE).getNamedCount()).isEqualTo(1_000);
    ingest(catalog, "a-last");
    assertRefused("TOO_MANY_DOCUMENTS", () -> catalog.pin(naming("r", "a-*").build(), LEASE));
  }

  @Test
  void usersDoNotShareIds() {
    catalog.pin(query("q", "doc"), LEASE);
    assertThat(catalog.query("bob", "q")).isEmpty();
    assertRefused("NO_SUCH_QUERY", () -> catalog.cancel("bob", "q"));
    QueryEntry bobs = query("q", "doc").toBuilder().setUser("bob").setText("1").build();
    assertThat(catalog.pin(bobs, LEASE).getPins()).isEqualTo(1);
    assertThat(catalog.recentQueries("bob")).extracting(QueryEntry::getText).containsExactly("1");
  }

  @Test
  void aCancelledQueryTakesNoAnswer() {
    catalog.pin(query("q", "doc"), LEASE);
    catalog.cancel(USER, "q");
    QueryEntry entry = catalog.record(USER, "q", bytes("1"), LEASE);
    assertThat(entry.getState()).isEqualTo(QueryEntry.State.CANCELLED);
    assertThat(entry.getAnswer().isEmpty()).isTrue();
  }

  @Test
  void anAnswerExpiresButItsIdIsNeverFree() {
    catalog.pin(query("q", "doc"), LEASE);
    catalog.record(USER, "q", bytes("1"), Duration.ofDays(1));
    now += Duration.ofDays(3650).toMillis();
    QueryEntry entry = catalog.pin(query("q", "doc"), LEASE);
    assertThat(entry.getState()).isEqualTo(QueryEntry.State.EXPIRED);
    assertThat(entry.getSerializedSize()).isLessThan(64);
    assertThat(catalog.record(USER, "q", bytes("2"), LEASE)).isEqualTo(entry);
    assertRefused("QUERY_ID_CONFLICT", () -> catalog.pin(query("q", "other"), LEASE));
    assertThat(catalog.recentQueries(USER)).isEmpty();
  }

  @Test
  void anUnansweredIdIsTakenUpAfterAnyTimeOnItsOwnVersionUnlessItWasSeenToExpire() {
    long first = catalog.pin(query("retried", "doc"), LEASE).getVersion().getNumber();
    catalog.pin(query("cancelled", "doc"), LEASE);
    catalog.pin(query("removed", "doc"), LEASE);
    ingest(catalog, "doc");
    now += Duration.ofDays(30).toMillis();

    assertRefused("QUERY_ID_CONFLICT", () -> catalog.pin(query("retried", "other"), LEASE));
    QueryEntry retried = catalog.pin(query("retried", "doc"), LEASE);
    assertThat(retried.getState()).isEqualTo(QueryEntry.State.RUNNING);
    assertThat(retried.getVersion().getNumber()).isEqualTo(first);
    assertThat(catalog.record(USER, "retried", bytes("1"), LEASE).getAnswer())
        .isEqualTo(bytes("1"));

    catalog.cancel(USER, "cancelled");
    assertThat(catalog.pin(query("cancelled", "doc"), LEASE).getState())
        .isEqualTo(QueryEntry.State.EXPIRED);
    catalog.removeVersion("doc", first);
    assertThat(catalog.pin(query("removed", "doc"), LEASE).getState())
        .isEqualTo(QueryEntry.State.EXPIRED);
  }

  @Test
  void aRemovedVersionStaysUntilItsLastQueryEndsOrLosesItsLease() {
    catalog.pin(query("finishes", "doc"), LEASE);
    catalog.pin(query("stalls", "doc"), LEASE);
    catalog.removeDocument("doc");
    assertRefused("NO_SUCH_DOCUMENT", () -> catalog.pin(query("late", "doc"), LEASE));
    now += LEASE.toMillis() - 1;
    catalog.pin(query("stalls", "doc"), LEASE);
    catalog.record(USER, "finishes", bytes("1"), LEASE);
    now += LEASE.toMillis() - 1;
    assertThat(state()).isEqualTo(Upload.State.REMOVED);
    now += 1;
    assertThat(state()).isEqualTo(Upload.State.DELETED);
    assertThat(catalog.pin(query("stalls", "doc"), LEASE).getState())
        .isEqualTo(QueryEntry.State.EXPIRED);
  }

  @Test
  void anUnansweredIdKeepsItsVersionFromRetentionForAsLongAsItLives() {
    abandonAQueryToRetention();
    waitHours(7 * 24 - 1);
    assertThat(state()).isEqualTo(Upload.State.REMOVED);
    waitHours(2);
    assertThat(state()).isEqualTo(Upload.State.DELETED);
  }

  @Test
  void butNotFromARemovalOfTheDocumentThoughItIsStoredAgain() {
    abandonAQueryToRetention();
    waitHours(1);
    catalog.removeDocument("doc");
    ingest(catalog, "doc");
    now += LEASE.toMillis();
    assertThat(state()).isEqualTo(Upload.State.DELETED);
  }

  @Test
  void norDoesItKeepFilesThatWereConverted() {
    catalog.pin(query("q", "doc"), LEASE);
    Version converted = catalog.convert(version.getUploadId(), placement(), ByteString.EMPTY);
    waitHours(2);
    assertThat(state()).isEqualTo(Upload.State.DELETED);
    ingest(catalog, "doc");
    catalog.setRetention("doc", 1);
    waitHours(2);
    assertThat(catalog.pin(query("q", "doc"), LEASE).getVersion()).isEqualTo(converted);
  }

  @Test
  void aReaderRenewsItsHoldThoughRetentionTookTheVersion() {
    Version read = catalog.resolve("doc", 1, LEASE);
    ingest(catalog, "doc");
    catalog.setRetention("doc", 1);
    for (int renewals = 0; renewals < 3; renewals++) {
      now += LEASE.toMillis() - 1;
      catalog.hold(read, LEASE);
    }
    assertThat(state()).isEqualTo(Upload.State.REMOVED);
    now += LEASE.toMillis();
    assertRefused("NO_SUCH_VERSION", () -> catalog.hold(read, LEASE));
  }

  private void abandonAQueryToRetention() {
    catalog.pin(query("q", "doc"), LEASE);
    ingest(catalog, "doc");
    catalog.setRetention("doc", 1);
  }

  private void waitHours(int hours) {
    for (int hour = 0; hour < hours; hour++) {
      now += Duration.ofHours(1).toMillis();
      var _ = catalog.members();
    }
  }

  @Test
  void historyIsNewestFirstAndBounded() {
    for (int query = 0; query < 60; query++) {
      now++;
      catalog.pin(query("q" + query, "doc"), LEASE);
    }
    List<QueryEntry> recent = catalog.recentQueries(USER);
    assertThat(recent).hasSize(Conventions.RECENT_QUERIES);
    assertThat(recent.getFirst().getId()).isEqualTo("q59");
  }

  @Test
  void unlistedQueriesPushNoneOutOfTheHistory() {
    catalog.pin(query("mine", "doc"), LEASE);
    for (int query = 0; query < 60; query++) {
      catalog.pin(query("q" + query, "doc").toBuilder().setText("(: unlisted :) 1").build(), LEASE);
    }
    assertThat(catalog.recentQueries(USER)).extracting(QueryEntry::getId).containsExactly("mine");
  }

  @Test
  void anAnswerPastTheLimitIsRefused() {
    catalog.pin(query("q", "doc"), LEASE);
    ByteString large = ByteString.copyFrom(new byte[Conventions.MAX_ANSWER_BYTES + 1]);
    assertRefused("TOO_LARGE", () -> catalog.record(USER, "q", large, LEASE));
  }

  private Upload.State state() {
    return catalog.upload(version.getUploadId()).orElseThrow().getState();
  }
}
