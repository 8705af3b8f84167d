package io.spinecut.cluster.catalog.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.SetReview;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Every query ID ever used, by user and ID. An entry leaves {@code RUNNING} once, and in the end
 * shrinks to its fingerprint and version number, which stay for ever.
 */
final class Ledger {
  /** How long the text of a query that never got an answer is kept. */
  private static final long UNANSWERED_MILLIS = 7L * 24 * 3600 * 1000;

  /** How often the hold of a query that gets no attempts is reviewed. */
  private static final long UNATTENDED_MILLIS = 10 * 60 * 1000;

  /** An entry is written again at each renewal, so larger options are kept apart from it. */
  private static final int MOST_OPTION_BYTES_INSIDE = 4 << 10;

  /** Every voter keeps them for as long as their query's answer. */
  static final long MOST_OPTION_BYTES_OF_A_USER = 1L << 30;

  private static final long PAGE_BYTES = 4 << 20;

  /** The comment that begins a query which a program asks for its own needs. */
  private static final String UNLISTED = "(: unlisted :)";

  private final Timeline timeline;
  private final Tallies tallies;
  private final Documents documents;
  private final Table<QueryEntry> entries;
  private final Table<BytesValue> options;

  /** The IDs that have not expired, by user, newest first. */
  private final Table<StringValue> history;

  /** For a running query whose other rows will be wanted, how long its answer is to hold them. */
  private final Table<Int64Value> wantedRows;

  private final QueryIndexes indexes;
  private final TokenTable tokens;

  Ledger(Store store, Timeline timeline, Tallies tallies, Documents documents, TokenTable tokens) {
    this.tokens = tokens;
    indexes = new QueryIndexes(store);
    this.tallies = tallies;
    this.timeline = timeline;
    this.documents = documents;
    entries = new Table<>(store, "query", QueryEntry.parser());
    options = new Table<>(store, "options", BytesValue.parser());
    wantedRows = new Table<>(store, "wanted-rows", Int64Value.parser());
    history = new Table<>(store, "history", StringValue.parser());
  }

  Optional<QueryEntry> get(Command.QueryName name) {
    return entries
        .get(name.getUser(), name.getId())
        .map(this::expireIfRestored)
        // Whoever is told that it has expired may rely on that.
        .map(entry -> entry.getDormant() ? save(entry.toBuilder().clearDormant()) : entry);
  }

  /** Whether the ID can never get an answer. It changes nothing. */
  boolean hasExpired(Command.QueryName name) {
    return entries
        .get(name.getUser(), name.getId())
        .filter(it -> it.getState() == QueryEntry.State.EXPIRED && !it.getDormant())
        .isPresent();
  }

  /** An entry as callers see it. The other methods leave large options out. */
  QueryEntry whole(QueryEntry entry) {
    return entry.getOptionsApart()
        ? entry.toBuilder()
            .clearOptionsApart()
            .setOptions(options.get(entry.getUser(), entry.getId()).orElseThrow().getValue())
            .build()
        : entry;
  }

  List<QueryEntry> recent(Command list) {
    String user = list.getListQueries();
    if (user.isEmpty()) {
      return everyones();
    }
    boolean briefly = list.getSenderFormat() >= QueryVersions.HOLDING_FORMAT;
    return history.first(Conventions.RECENT_QUERIES, user).stream()
        .map(id -> expireIfRestored(entries.get(user, id.getValue()).orElseThrow()))
        .map(entry ->
            withLease(entry.toBuilder(), entry)
                .clearAnswer()
                .clearOptions()
                .clearOptionsApart()
                .build())
        .map(entry -> briefly ? QueryVersions.abridged(entry) : entry)
        .toList();
  }

  private List<QueryEntry> everyones() {
    return indexes.runningAndRecent().stream()
        .map(name -> get(name).orElseThrow())
        .filter(entry -> entry.getState() != QueryEntry.State.EXPIRED)
        .sorted(Comparator.comparingLong(QueryEntry::getOrder).reversed())
        .map(entry ->
            withLease(heading(entry), entry)
                .setState(entry.getState())
                .setDocument(entry.getDocument())
                .setVersion(Version.newBuilder().setNumber(entry.getVersion().getNumber()))
                .setPinnedAt(entry.getPinnedAt())
                .setText(beginning(entry.getText()))
                .build())
        .toList();
  }

  private QueryEntry.Builder withLease(QueryEntry.Builder listed, QueryEntry entry) {
    return entry.getState() == QueryEntry.State.RUNNING && !entry.getTokenId().isEmpty()
        ? listed.setLeaseLeftMillis(entry.getKeptUntil() - UNANSWERED_MILLIS - timeline.now())
        : listed;
  }

  private static QueryEntry.Builder heading(QueryEntry entry) {
    return QueryEntry.newBuilder()
        .setUser(entry.getUser())
        .setId(entry.getId())
        .setTokenId(entry.getTokenId());
  }

  private static String beginning(String text) {
    int most = Conventions.LISTED_TEXT_CHARACTERS;
    return text.codePointCount(0, text.length()) <= most
        ? text
        : text.substring(0, text.offsetByCodePoints(0, most)) + "…";
  }

  /** Cancels the running queries that a token submitted, and returns their users and IDs. */
  List<QueryEntry> cancelAll(String tokenId) {
    List<QueryEntry> cancelled = new ArrayList<>();
    for (Command.QueryName name : indexes.runningUnder(tokenId)) {
      cancelled.add(heading(cancel(name)).build());
    }
    return cancelled;
  }

  /** The reply to a renewal lacks large options and descriptions, as the renewal does. */
  QueryEntry pin(Command.Pin pin) {
    QueryEntry request = pin.getQuery();
    Optional<QueryEntry> renewed =
        Optional.of(request)
            .filter(it -> it.getText().isEmpty() && timeline.isTallied())
            .flatMap(it -> entries.get(it.getUser(), it.getId()))
            .filter(it -> !it.getDormant() && it.getFingerprint().equals(request.getFingerprint()));
    return renewed.isPresent()
        ? renew(expireIfRestored(renewed.get()), pin.getLeaseMillis())
        : described(whole(pinInFull(pin)));
  }

  /** Whoever is to run a query needs the whole record of each version. */
  private QueryEntry described(QueryEntry entry) {
    return entry.getNamedBriefly() && entry.getState() == QueryEntry.State.RUNNING
        ? withFiles(QueryVersions.of(entry)).orElseThrow().putInto(entry.toBuilder()).build()
        : entry;
  }

  /** Finds versions as a pin does, for a reader that has no ID and so never releases them. */
  QueryVersions holdWithoutId(Command.Pin request) {
    QueryVersions versions = resolve(request.getQuery());
    documents.holdAll(versions.uploadIds(), request.getLeaseMillis());
    return versions;
  }

  private QueryEntry pinInFull(Command.Pin pin) {
    QueryEntry request = pin.getQuery();
    Limits.checkPresent("query's ID", request.getId());
    QueryEntry.Builder asked =
        QueryEntry.newBuilder()
            .setDocument(request.getDocument())
            .setRequestedVersion(request.getRequestedVersion())
            .setText(request.getText())
            .setOptions(request.getOptions());
    ByteString fingerprint = fingerprint(request);
    Optional<QueryEntry> known =
        entries.get(request.getUser(), request.getId()).map(this::expireIfRestored);
    QueryEntry entry =
        known.orElseGet(() -> create(asked, request, fingerprint, () -> resolve(request)));
    if (known.isEmpty() && accepts(entry, pin.getProposal())) {
      return save(
          withExpiry(entry, pin.getProposal().getKeepMillis())
              .setPins(1)
              .setState(QueryEntry.State.DONE)
              .setAnswer(pin.getProposal().getAnswer()));
    }
    if (!entry.getFingerprint().equals(fingerprint)) {
      throw Refusals.conflict(
          "QUERY_ID_CONFLICT", "The ID '" + entry.getId() + "' belongs to another query.");
    }
    if (entry.getDormant() && !isDoubtful(entry) && listed(entry) instanceof QueryVersions same) {
      entry = create(asked, request, fingerprint, () -> same);
    }
    if (entry.getState() == QueryEntry.State.RUNNING && entry.getPins() == 0) {
      indexes.started(entry);
    }
    long rowsMillis = pin.getProposal().getRowsMillis();
    if (timeline.isFormat6() && rowsMillis > 0) {
      if (entry.getState() == QueryEntry.State.RUNNING) {
        wantedRows.put(Int64Value.of(rowsMillis), entry.getUser(), entry.getId());
      } else if (entry.getState() == QueryEntry.State.DONE) {
        var _ = documents.holdForRows(QueryVersions.of(entry).uploadIds(), rowsMillis);
      }
    }
    return renew(entry, pin.getLeaseMillis());
  }

  /** A voter of an earlier release would see only the query's own document. */
  private QueryVersions resolve(QueryEntry request) {
    if (timeline.isFormat6() && request.hasAsOf()) {
      return QueryVersions.resolve(request, new DocumentsAsOf(documents, request.getAsOf()));
    }
    return timeline.isTallied()
        ? QueryVersions.resolve(request, documents)
        : QueryVersions.of(documents.resolve(request.getDocument(), request.getRequestedVersion()));
  }

  /** The versions of a dormant entry, or null if any is gone. */
  private @Nullable QueryVersions listed(QueryEntry dormant) {
    Version own = dormant.getVersion().toBuilder().setDocument(dormant.getDocument()).build();
    QueryVersions known = new QueryVersions(own, dormant.getNamedList());
    return known.all().stream().allMatch(it -> documents.isListed(it.getDocument(), it.getNumber()))
        ? known.with(
            known.all().stream()
                .map(it -> documents.resolve(it.getDocument(), it.getNumber()))
                .toList())
        : null;
  }

  private QueryEntry renew(QueryEntry entry, long leaseMillis) {
    if (entry.getState() != QueryEntry.State.RUNNING) {
      return entry;
    }
    return hold(entry, leaseMillis)
        .map(held -> withExpiry(held, UNANSWERED_MILLIS + leaseMillis))
        .map(held -> save(held.setPins(entry.getPins() + 1)))
        .orElseGet(() -> expire(entry));
  }

  /**
   * A hold has run out. An ID has one version, so while it can still be answered it keeps that from
   * retention, which would otherwise turn a long fault into a final error. A user's removal wins.
   */
  void holdEnded(String uploadId, String holder) {
    String[] name = holder.split("\t", 2);
    boolean isQuery = name.length == 2 && timeline.isGuarded();
    if (isQuery && documents.holdGoesOn(uploadId, holder)) {
      // Before format 6 each version has a timer, and the first has renewed them all.
      return;
    }
    Optional.of(name)
        .filter(_ -> isQuery)
        .flatMap(entries::get)
        .map(this::expireIfRestored)
        .filter(entry -> entry.getState() == QueryEntry.State.RUNNING)
        .flatMap(this::holdUnattended)
        .ifPresentOrElse(it -> save(it.toBuilder()), () -> documents.release(uploadId, holder));
  }

  private Optional<QueryEntry> holdUnattended(QueryEntry entry) {
    boolean withdrawn =
        review(entry)
            .map(SetReview::getWithdrawn)
            .orElseGet(
                () -> QueryVersions.of(entry).all().stream().anyMatch(documents::isWithdrawn));
    if (withdrawn && timeline.isFormat6()) {
      // One that was pinned in an earlier format has more timers, which need not all come here.
      release(entry);
    }
    return withdrawn ? Optional.empty() : hold(entry, UNATTENDED_MILLIS);
  }

  private Optional<SetReview> review(QueryEntry entry) {
    return entry.getNamedBriefly() ? documents.review(QueryVersions.of(entry)) : Optional.empty();
  }

  /**
   * Holds the files that the query's versions have now, and returns it with those, if all have
   * some.
   */
  private Optional<QueryEntry> hold(QueryEntry entry, long millis) {
    QueryVersions pinned = QueryVersions.of(entry);
    boolean justResolved = timeline.isFormat6() && entry.getPins() == 0;
    if (justResolved || review(entry).filter(it -> !it.getConverted()).isPresent()) {
      documents.holdAll(pinned.uploadIds(), holder(entry), millis);
      return Optional.of(entry);
    }
    Optional<QueryVersions> now = withFiles(pinned);
    now.ifPresent(it -> moveHolds(entry, it.uploadIds(), millis));
    return now.map(it -> it.putInto(entry.toBuilder()).build());
  }

  private Optional<QueryVersions> withFiles(QueryVersions pinned) {
    List<Version> now = new ArrayList<>();
    pinned.all().forEach(version -> documents.withFiles(version).ifPresent(now::add));
    return now.size() < pinned.all().size() ? Optional.empty() : Optional.of(pinned.with(now));
  }

  private void moveHolds(QueryEntry entry, List<String> files, long millis) {
    String holder = holder(entry);
    List<String> before = heldIds(entry);
    if (!timeline.isFormat6()) {
      for (int at = 0; at < files.size(); at++) {
        if (!files.get(at).equals(before.get(at))) {
          documents.handOver(before.get(at), holder);
        }
        documents.hold(files.get(at), holder, millis);
      }
      return;
    }
    documents.holdAll(files, holder, millis);
    String now = HeldSets.idOf(files);
    before.stream().filter(id -> !id.equals(now)).forEach(id -> documents.handOver(id, holder));
  }

  private static List<String> heldIds(QueryEntry stored) {
    List<String> uploadIds = QueryVersions.of(stored).uploadIds();
    return stored.getNamedBriefly() ? List.of(HeldSets.idOf(uploadIds)) : uploadIds;
  }

  private void release(QueryEntry entry) {
    heldIds(entry).forEach(id -> documents.release(id, holder(entry)));
  }

  /** A voter of the release before format 2 would not see the proposal, so none may until then. */
  private boolean accepts(QueryEntry fresh, Proposal proposal) {
    return timeline.format() > 1
        && proposal.getUploadId().equals(fresh.getVersion().getUploadId())
        && QueryVersions.of(fresh).namedUploadIds().equals(proposal.getNamedUploadIdsList());
  }

  QueryEntry record(Command.RecordAnswer record) {
    return finish(
        record.getQuery(), QueryEntry.State.DONE, record.getAnswer(), record.getKeepMillis());
  }

  QueryEntry cancel(Command.QueryName name) {
    return finish(name, QueryEntry.State.CANCELLED, ByteString.EMPTY, UNANSWERED_MILLIS);
  }

  /** Format 6 has its own record of what {@link Conventions#UPGRADE} has pinned. */
  void handOverToBackup() {
    for (QueryEntry entry : entries.values(Conventions.UPGRADE)) {
      if (entry.getState() == QueryEntry.State.RUNNING && !isDoubtful(entry)) {
        documents.withFiles(entry.getVersion()).ifPresent(documents::keepForBackup);
        var _ = expire(entry);
      }
    }
  }

  /**
   * Expires those that pass a test, among the next entries after a key. Returns the key after which
   * to go on, or "" at the end.
   */
  String expirePage(String after, Predicate<QueryEntry> test) {
    List<QueryEntry> page = new ArrayList<>();
    long[] bytes = {0};
    BooleanSupplier isFull = () -> page.size() == Table.PAGE_RECORDS || bytes[0] > PAGE_BYTES;
    entries.scanFrom(
        after + '\1',
        (_, entry) -> {
          bytes[0] += entry.getSerializedSize();
          return page.add(entry) && !isFull.getAsBoolean();
        });
    for (QueryEntry entry : page) {
      if (test.test(entry) && entry.getState() != QueryEntry.State.EXPIRED) {
        var _ = expire(entry);
      }
    }
    return isFull.getAsBoolean() ? page.getLast().getUser() + '\0' + page.getLast().getId() : "";
  }

  void expire(String user, String id) {
    QueryEntry entry = entries.get(user, id).orElseThrow();
    QueryEntry expired = expire(entry);
    if (timeline.isGuarded() && entry.getState() == QueryEntry.State.RUNNING) {
      // Its text and its hold are gone, but a retry brings the text, and the version may remain.
      QueryEntry.Builder dormant = expired.toBuilder().setDormant(true).setEpoch(entry.getEpoch());
      for (Version version : entry.getNamedList()) {
        dormant.addNamedBuilder().setDocument(version.getDocument()).setNumber(version.getNumber());
      }
      save(dormant);
    }
  }

  private QueryEntry expire(QueryEntry entry) {
    if (entry.getOptionsApart()) {
      tally(entry, -whole(entry).getOptions().size());
      options.delete(entry.getUser(), entry.getId());
    }
    var _ = takeRowsMillis(entry);
    history.delete(historyKey(entry));
    indexes.expired(entry);
    timeline.cancel(entry.getKeptUntil(), Timeline.Purpose.ANSWER, entry.getUser(), entry.getId());
    release(entry);
    return save(
        QueryEntry.newBuilder()
            .setUser(entry.getUser())
            .setId(entry.getId())
            .setState(QueryEntry.State.EXPIRED)
            .setDocument(entry.getDocument())
            .setVersion(Version.newBuilder().setNumber(entry.getVersion().getNumber()))
            .setFingerprint(entry.getFingerprint()));
  }

  private QueryEntry create(
      QueryEntry.Builder asked,
      QueryEntry request,
      ByteString fingerprint,
      Supplier<QueryVersions> versions) {
    RestoreFence.check(timeline, request.getId());
    checkQuota(request);
    String tokenId = timeline.isFormat7() ? request.getTokenId() : "";
    // A coordinator hears of a revocation late, and may have begun the query before it.
    if (!tokenId.isEmpty() && tokens.get(tokenId).filter(Token::getRevoked).isPresent()) {
      throw Refusals.tokenInvalid();
    }
    QueryEntry entry =
        versions
            .get()
            .putInto(asked)
            .setUser(request.getUser())
            .setId(request.getId())
            .setTokenId(tokenId)
            .setFingerprint(fingerprint)
            .setPinnedAt(timeline.wallMillis())
            .setOrder(timeline.isGuarded() ? timeline.nextQueryOrder() : 0)
            .setEpoch(timeline.epoch())
            .build();
    if (!timeline.isFormat6() || !entry.getText().startsWith(UNLISTED)) {
      history.put(StringValue.of(entry.getId()), historyKey(entry));
      indexes.listed(entry);
    }
    if (!timeline.isTallied() || entry.getOptions().size() <= MOST_OPTION_BYTES_INSIDE) {
      return entry;
    }
    tally(entry, entry.getOptions().size());
    options.put(BytesValue.of(entry.getOptions()), entry.getUser(), entry.getId());
    return entry.toBuilder().clearOptions().setOptionsApart(true).build();
  }

  private void checkQuota(QueryEntry request) {
    int bytes = request.getOptions().size();
    if (bytes > MOST_OPTION_BYTES_INSIDE
        && bytes + tallies.get(Tallies.Of.OPTION_BYTES, request.getUser())
            > MOST_OPTION_BYTES_OF_A_USER) {
      throw new SpinecutException(
          SpinecutException.Kind.OVERLOADED,
          "TOO_MANY_PARAMETERS",
          "Your queries' parameters fill the 1 GiB that is kept for a user. Each frees its part a day"
              + " after its answer. Until then, store long lists as a document, and join with that.");
    }
  }

  private void tally(QueryEntry entry, long optionBytes) {
    if (timeline.isFormat6()) {
      tallies.add(Tallies.Of.OPTION_BYTES, entry.getUser(), optionBytes);
    }
  }

  void beginQuotas() {
    tallies.addAll(Tallies.Of.OPTION_BYTES, options.sums(it -> it.getValue().size()));
  }

  private QueryEntry finish(
      Command.QueryName name, QueryEntry.State state, ByteString answer, long keepMillis) {
    QueryEntry entry =
        get(name)
            .orElseThrow(() ->
                Refusals.notFound(
                    "NO_SUCH_QUERY", "There is no query with the ID '" + name.getId() + "'."));
    if (entry.getState() != QueryEntry.State.RUNNING) {
      return entry;
    }
    long rowsMillis = takeRowsMillis(entry);
    if (state == QueryEntry.State.DONE && rowsMillis > 0) {
      heldIds(entry).stream()
          .filter(id -> documents.holdGoesOn(id, holder(entry)))
          .forEach(id -> documents.hold(id, Documents.ROWS, rowsMillis));
    }
    release(entry);
    indexes.ended(entry);
    return save(withExpiry(entry, keepMillis).setState(state).setAnswer(answer));
  }

  /**
   * A query that a restored backup shows as running may have been answered since. So may one that
   * was pinned before a late witness told of its ID.
   */
  private QueryEntry expireIfRestored(QueryEntry entry) {
    boolean running = entry.getState() == QueryEntry.State.RUNNING;
    return running && isDoubtful(entry) ? expire(entry) : entry;
  }

  private long takeRowsMillis(QueryEntry entry) {
    Optional<Int64Value> millis = wantedRows.get(entry.getUser(), entry.getId());
    millis.ifPresent(_ -> wantedRows.delete(entry.getUser(), entry.getId()));
    return millis.map(Int64Value::getValue).orElse(0L);
  }

  private boolean isDoubtful(QueryEntry entry) {
    return entry.getEpoch() != timeline.epoch() || RestoreFence.bars(timeline, entry.getId());
  }

  private QueryEntry.Builder withExpiry(QueryEntry entry, long millis) {
    timeline.cancel(entry.getKeptUntil(), Timeline.Purpose.ANSWER, entry.getUser(), entry.getId());
    long end = timeline.now() + millis;
    timeline.schedule(end, Timeline.Purpose.ANSWER, entry.getUser(), entry.getId());
    return entry.toBuilder().setKeptUntil(end);
  }

  private QueryEntry save(QueryEntry.Builder entry) {
    QueryEntry given = entry.build();
    entries.put(
        timeline.isFormat6() ? QueryVersions.abridged(given) : given,
        entry.getUser(),
        entry.getId());
    return given;
  }

  private static String holder(QueryEntry entry) {
    return entry.getUser() + '\t' + entry.getId();
  }

  private static ByteString fingerprint(QueryEntry request) {
    String options = HexFormat.of().formatHex(request.getOptions().toByteArray());
    String version = Long.toString(request.getRequestedVersion());
    String asked = String.join("\n", request.getDocument(), version, options, request.getText());
    return TokenTable.hash(asked).substring(0, 16);
  }

  private static String[] historyKey(QueryEntry entry) {
    long order = entry.getOrder() != 0 ? entry.getOrder() : Math.max(0, entry.getPinnedAt());
    String newestFirst = Table.ordered(Long.MAX_VALUE - order);
    return new String[] {entry.getUser(), newestFirst, entry.getId()};
  }
}
