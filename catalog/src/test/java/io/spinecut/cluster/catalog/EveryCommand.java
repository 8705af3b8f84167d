package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.commit;
import static io.spinecut.cluster.catalog.Samples.group;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;

import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.TextFormat;
import io.spinecut.cluster.catalog.proto.Changes;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A history for {@link StoredLogWriter} with every command, in many orders. Each stored log came
 * from the form that this had in its build.
 */
final class EveryCommand {
  private static final int STEPS = 500;

  private final Catalog catalog;
  private final Consumer<Command> log;
  private final LongConsumer sleep;
  private final Random random = new Random(3);
  private final List<Upload> uploads = new ArrayList<>();
  private String prefix = "";
  private String token = "";
  private String precondition = "";
  private int requests;

  EveryCommand(Catalog catalog, Consumer<Command> log, LongConsumer sleep) {
    this.catalog = catalog;
    this.log = log;
    this.sleep = sleep;
  }

  void play(String round, String idPrefix) {
    prefix = idPrefix;
    registerWorkers(catalog, 5);
    token = catalog.addToken(USER, Token.Role.ADMIN, Tokens.hash(round)).getId();
    catalog.revokeToken(catalog.addToken(USER, Token.Role.READ, Tokens.hash("-" + round)).getId());
    resumeUnderANewerCondition("conditional" + round);
    send(
        "recall { revision: 1000000 workers { id: 'w9' machine: 'm9' disk_id: 9 state: DRAINING }"
            + " retired { id: 'w8' disk_id: 8 } }");
    send("set_member_state { id: 'w9' disk_id: 9 state: DRAINING disk_lost: true }");
    takeTicket();
    ask("remove { document: 'conditional%s' number: 1 }", round);
    askAgainAfterAWeek("conditional" + round);
    wantRows("conditional" + round);
    revokeUnderQueries("conditional" + round);
    project("projected" + round);
    restore("restored" + round);
    SampleJob.takeEveryStep(catalog, prefix + "staged" + round);
    purge("projected" + round);
    for (int step = 0; step < STEPS; step++) {
      try {
        step();
      } catch (SpinecutException refusal) {
        // The log has it.
      }
    }
    tellOfScatteredIds();
    send("accept_loss {}");
  }

  private void resumeUnderANewerCondition(String document) {
    long first = ingest(catalog, document).getNumber();
    begin(document, "key", OptionalLong.of(first));
    long second = ingest(catalog, document).getNumber();
    commit(catalog, begin(document, "key", OptionalLong.of(second)));
  }

  private void restore(String document) {
    var restore = Samples.restoreOf(catalog, document, 5).toBuilder().setKeepVersions(2);
    restore.addKeys(Samples.usedKeys(catalog).getFirst().toBuilder().setWithdrawn(true));
    catalog.restore(restore.build());
    catalog.restore(Samples.restoreOf(catalog, document, 5).toBuilder().clearBackup().build());
  }

  private void purge(String document) {
    append(document);
    appendTogether(document, "");
    catalog.pin(query(prefix + "purged", document), LEASE);
    catalog.beginResult(prefix + "purged", USER, LEASE);
    List<Version> erased = catalog.versions(document).subList(0, 1);
    catalog.beginResult(prefix + "read", USER, Reads.of(erased), LEASE);
    Upload into = catalog.beginUpload(USER, "into", "", OptionalLong.empty(), bytes(""), LEASE);
    catalog.noteReads(into.getId(), 1, erased);
    takeTicket();
    ask("on_purge { document: '%s' begin { source: 'none' info: 'none' } }", document);
    Version kept = catalog.resolve(document, 0, Duration.ZERO);
    append(document);
    String anew = Samples.rewriteForPurge(catalog, kept).getUploadId();
    Samples.rewriteInPart(catalog, catalog.resolve(document, 0, Duration.ZERO), anew);
    long revision = Samples.endPurge(catalog, document).getRevision();
    send(
        "on_purge { document: '%s' give_up { revision: %d upload_ids: 'forgotten%1$s' } }"
            .formatted(document, revision));
    catalog.removeVersion(document, kept.getNumber());
    send(
        "on_purge { document: '%s' mend { upload_id: '%s' blank: 'anew' info: 'mended' } }"
            .formatted(document, anew));
  }

  private void project(String document) {
    var name = new ProjectionName(document, "a", ingest(catalog, document).getNumber());
    for (String id : List.of("a", "b", "c")) {
      catalog.addProjection(ProjectionEntry.newBuilder().setDocument(document).setId(id).build());
    }
    catalog.beginProjection(name);
    catalog.discardProjectionBuild(document, ingest(catalog, name.toString()).getUploadId());
    ingest(catalog, name.toString());
    for (String id : List.of("d", "e")) {
      catalog.addProjection(
          ProjectionEntry.newBuilder().setDocument(document).setId(id).setAutomatic(true).build());
    }
    catalog.failProjection(new ProjectionName(document, "d", name.version()), bytes("no rows"));
    catalog.shelveProjection(document, "e", Duration.ofHours(1), "too large");
    catalog.countProjectionUses(name, 2);
    catalog.failProjection(new ProjectionName(document, "b", name.version()), bytes("no rows"));
    Samples.begin(catalog, new ProjectionName(document, "c", name.version()).toString(), "");
    catalog.dropProjection(document, "c");
    long next = ingest(catalog, document).getNumber();
    ingest(catalog, new ProjectionName(document, "a", next).toString());
    catalog.projections(document);
  }

  private void askAgainAfterAWeek(String document) {
    catalog.pin(query(prefix + "dormant", document), LEASE);
    sleep.accept(Duration.ofDays(8).toMillis());
    catalog.pin(query(prefix + "dormant", document), LEASE);
  }

  /** The proposal is of no version, so the rows are held only once the answer is recorded. */
  private void wantRows(String document) {
    Proposal rows = Proposal.newBuilder().setRowsMillis(LEASE.toMillis()).build();
    catalog.pin(query(prefix + "rows", document), LEASE, rows);
    catalog.record(USER, prefix + "rows", bytes("1"), LEASE);
    catalog.pin(query(prefix + "unanswered rows", document), LEASE, rows);
  }

  private void revokeUnderQueries(String document) {
    String id = catalog.addToken(USER, Token.Role.READ, Tokens.hash(document)).getId();
    String pin =
        "pin { query { user: '%s' id: '%s' document: '%s' text: '1' token_id: '%s' } lease_millis: 9 }";
    send(pin.formatted(USER, prefix + "answered first", document, id));
    catalog.record(USER, prefix + "answered first", bytes("1"), LEASE);
    send(pin.formatted(USER, prefix + "revoked", document, id));
    catalog.recentQueries("");
    catalog.revokeToken(id);
    send(pin.formatted(USER, prefix + "too late", document, id));
    catalog.recentQueries("");
  }

  private void tellOfScatteredIds() {
    for (int day = -10; day < 20; day++) {
      long time = StoredLogWriter.WALL + Duration.ofDays(4L * day).toMillis();
      send("tick {} testimony { used { first: %s last: %s } }".formatted(time, time));
    }
  }

  private void step() {
    String document = "d" + random.nextInt(3);
    Upload upload = uploads.get(Math.max(0, uploads.size() - 1 - random.nextInt(4)));
    String id = upload.getId();
    String query = prefix + "q" + random.nextInt(20);
    String result = prefix + "result" + random.nextInt(8);
    int spare = 4 + random.nextInt(2);
    switch (random.nextInt(44)) {
      case 0, 1 -> begin(document, "k" + random.nextInt(12), OptionalLong.empty());
      case 2, 3 -> begin(document, "k" + random.nextInt(12), OptionalLong.of(latest(document)));
      case 4, 5 -> commit(catalog, upload);
      case 6, 7 -> ingest(catalog, document);
      case 8 -> catalog.saveProgress(id, upload.getAttempt(), "part", bytes(query));
      case 9 -> catalog.abortUpload(id, upload.getAttempt(), bytes("malformed"));
      case 10 -> ask("abort_upload { upload_id: '%s' attempt: %s }", id, upload.getAttempt());
      case 11 -> send("get_upload: '%s' shown_to: '%s'".formatted(id, USER));
      case 12, 13, 14 -> takeTicket();
      case 15 -> ask("remove { document: '%s' }", document);
      case 16 -> ask("remove { document: '%s' number: %s }", document, latest(document));
      case 17 -> ask("set_retention { document: '%s' keep_versions: 2 }", document);
      case 18 -> catalog.pin(query(query, document), LEASE);
      case 19 -> catalog.record(USER, query, bytes("1"), LEASE);
      case 20 -> catalog.cancel(USER, query);
      case 21 -> catalog.beginResult(result, USER, LEASE.multipliedBy(spare));
      case 22 -> ask("end_results { ids: '%s' ids: '%s' }", result, id);
      case 23 -> catalog.convert(id, placement(), bytes("converted"));
      case 24 -> move(id, spare);
      case 25 -> catalog.setMemberState("w" + spare, spare, Member.State.DEAD);
      case 26 -> ask("set_member_state { id: 'w%s' disk_id: %1$s state: DRAINING }", spare);
      case 27 -> ask("set_member_state { id: 'w%s' disk_id: %1$s state: ACTIVE }", spare);
      case 28 -> ask("remove_member: 'w%s'", spare);
      case 29 -> catalog.register(Samples.worker(spare));
      case 30 -> catalog.acquireLease("chore", document, LEASE);
      case 31 -> catalog.resolve(document, 0, LEASE);
      case 32 -> sleep.accept(LEASE.toMillis() / 3);
      case 33, 34, 35, 36 -> append(document);
      case 37 -> removeShared(document);
      case 38, 39 -> compact(document);
      case 40, 41 -> pinSeveral(query, document);
      case 42 -> addLimitedToken();
      default -> readAll(document, id, query);
    }
  }

  private Upload begin(String document, String key, OptionalLong ifMatch) {
    uploads.add(catalog.beginUpload(USER, document, prefix + key, ifMatch, bytes(""), LEASE));
    return uploads.getLast();
  }

  private void removeShared(String document) {
    appendTogether(document, random.nextInt(4) == 0 ? "unknown" : token);
    takeTicket();
    ask(
        "remove { document: '%s' number: %s force: %s }",
        document, latest(document), random.nextBoolean());
  }

  private void appendTogether(String document, String tokenId) {
    String base = catalog.resolve(document, 0, Duration.ZERO).getUploadId();
    Upload first = begin(document, "append" + requests++, OptionalLong.empty());
    Upload second = begin(document, "append" + requests++, OptionalLong.empty());
    var joined =
        Command.Joined.newBuilder()
            .setUploadId(second.getId())
            .setInfo(bytes("joined"))
            .setTokenId(tokenId);
    var other =
        Command.Joined.newBuilder()
            .setUploadId(begin(document, "append" + requests++, OptionalLong.empty()).getId());
    catalog.commit(
        first.getId(),
        first.getAttempt(),
        placement().toBuilder().setAppended(true).build(),
        bytes(""),
        new Catalog.Sharing(base, List.of(base), List.of(joined.build(), other.build())));
  }

  private void append(String document) {
    if (random.nextInt(4) == 0) {
      send("tick {} backs_up: true");
      if (random.nextBoolean()) {
        send("tick {} backed_up: " + position().getRevision());
      }
    }
    String base = catalog.resolve(document, 0, Duration.ZERO).getUploadId();
    List<String> shared = someSharedBy(base);
    shared.add(base);
    Upload upload = begin(document, "append" + requests++, OptionalLong.empty());
    catalog.commit(
        upload.getId(),
        upload.getAttempt(),
        Placement.newBuilder()
            .addGroups(group(1L, 2L, 3L).toBuilder().setBytes(1L << random.nextInt(32)))
            .setAppended(true)
            .build(),
        bytes(""),
        new Catalog.Sharing(base, shared));
  }

  private void compact(String document) {
    String id = catalog.resolve(document, 0, Duration.ZERO).getUploadId();
    catalog.noteConversion(id, 1);
    catalog.convert(
        id,
        placement().toBuilder().setChunkFormat(4).setUploadId(id + Conventions.COMPACTED).build(),
        bytes("compacted"),
        someSharedBy(id));
  }

  private List<String> someSharedBy(String uploadId) {
    List<String> shared = new ArrayList<>(catalog.sharedBy(uploadId));
    shared.removeIf(_ -> random.nextInt(4) == 0);
    return shared;
  }

  private void pinSeveral(String id, String document) {
    var request = query(id, document).toBuilder().setOptions(bytes("large".repeat(2_000)));
    request.addNamesBuilder().setName("d0");
    request.addNamesBuilder().setName("d*").setCollection(true);
    catalog.renew(catalog.pin(request.build(), LEASE), LEASE);
    long saved = catalog.resolve(request.build(), LEASE).own().getCommittedAt();
    catalog.resolve(request.setAsOf(saved).build(), LEASE);
  }

  private void addLimitedToken() {
    var grant = Token.newBuilder().setUser(USER).setRole(Token.Role.READ).setDocuments("d*");
    long end = StoredLogWriter.WALL + Duration.ofDays(12).toMillis();
    catalog.addToken(
        grant.setExpiresAt(end).setLifetimeMillis(LEASE.toMillis()).build(),
        Tokens.hash("limited" + requests++));
  }

  private long latest(String document) {
    return catalog.resolve(document, 0, Duration.ZERO).getNumber();
  }

  private void move(String uploadId, long disk) {
    var change =
        GroupChange.newBuilder()
            .setExpected(group(1L, 2L, 3L))
            .setReplacement(group(1L, 2L, 3L, disk));
    catalog.changePlacement(uploadId, List.of(change.build()));
  }

  private void readAll(String document, String uploadId, String query) {
    catalog.members();
    catalog.progress(uploadId);
    catalog.uploadStates(List.of(uploadId));
    catalog.placement(uploadId);
    catalog.query(USER, query);
    catalog.recentQueries(USER);
    catalog.authenticate(document);
    catalog.tokens();
    catalog.documents();
    catalog.versions(document);
  }

  private Changes position() {
    return catalog.changes(catalog.changes(0, 0).getEpoch(), Long.MAX_VALUE);
  }

  private void takeTicket() {
    Changes now = position();
    precondition =
        "precondition { token_id: '%s' epoch: %s revision: %s }"
            .formatted(token, now.getEpoch(), now.getRevision());
  }

  /** A user's change under the last ticket. */
  @FormatMethod
  private void ask(String action, Object... values) {
    send("request_id: '%s' %s %s".formatted(requests++, precondition, action.formatted(values)));
  }

  private void send(String text) {
    Command.Builder command = Command.newBuilder();
    try {
      TextFormat.Parser.newBuilder().setAllowUnknownFields(true).build().merge(text, command);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(text, e);
    }
    if (command.getActionCase() != Command.ActionCase.ACTION_NOT_SET) {
      log.accept(command.build());
    }
  }
}
