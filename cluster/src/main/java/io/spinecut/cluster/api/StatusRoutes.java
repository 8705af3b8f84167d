package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.purge.Purger;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Health;
import io.spinecut.cluster.storage.Inspector;
import io.spinecut.cluster.storage.OpenFiles;
import io.spinecut.cluster.storage.StrayCopies;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What a coordinator says about the cluster and itself. Only the names of versions, and the word
 * "drained", need a catalog leader.
 */
public final class StatusRoutes {
  /** Each costs a request to the catalog. */
  private static final int MOST_NAMED = 100;

  private static final Duration CATCH_UP = Duration.ofSeconds(2);

  private final CatalogView view;
  private final CatalogAdmin voters;
  private final Function<Member, Optional<Heartbeat>> heartbeats;
  private final Supplier<OpenFiles> openFiles;
  private final StrayCopies strays;
  private final Inspector inspector;
  private final QueryService queries;
  private final Metrics metrics;
  private final Supplier<List<String>> warnings;

  public StatusRoutes(
      CatalogView view,
      CatalogAdmin voters,
      Function<Member, Optional<Heartbeat>> heartbeats,
      Supplier<OpenFiles> openFiles,
      StrayCopies strays,
      Inspector inspector,
      QueryService queries,
      Metrics metrics,
      Supplier<List<String>> warnings) {
    this.warnings = warnings;
    this.view = view;
    this.voters = voters;
    this.heartbeats = heartbeats;
    this.openFiles = openFiles;
    this.strays = strays;
    this.inspector = inspector;
    this.queries = queries;
    this.metrics = metrics;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.GET, "/v1/status", Role.READ, this::status);
    routes.add(HandlerType.GET, "/v1/whoami", Role.READ, StatusRoutes::whoami);
    routes.add(HandlerType.GET, "/v1/openapi.json", Role.READ, (context, _) -> describe(context));
    routes.add(
        HandlerType.GET,
        "/metrics",
        Role.READ,
        (context, caller) ->
            context
                .contentType("text/plain; version=0.0.4; charset=utf-8")
                .result(
                    isLimited(caller)
                        ? metrics.scrapeHealth(look(this::isData))
                        : metrics.scrape(look(this::isData))));
  }

  /** A projection that is lost is only built again. */
  private boolean isData(Placement placement) {
    return !view.isProjection(placement);
  }

  private static boolean isLimited(Caller caller) {
    return !caller.documents().isEmpty();
  }

  /** A worker is stopped on the word "drained", so for that even a recent view is too old. */
  private ClusterStatus look(Predicate<Placement> counts) {
    List<VoterStatus> seats = voters.statusOfSeats();
    boolean stale = view.isStale();
    ClusterStatus recent = look(seats, true, counts);
    if (recent.leader().isEmpty()) {
      return look(seats, false, counts);
    }
    return stale || recent.members().stream().anyMatch(recent::isDrained)
        ? look(seats, view.catchUp(CATCH_UP), counts)
        : recent;
  }

  private ClusterStatus look(
      List<VoterStatus> seats, boolean inTouch, Predicate<Placement> counts) {
    Inspector.Findings inspected = inspector.latest();
    List<ClusterStatus.Seen> members =
        view.members().stream()
            .map(member ->
                new ClusterStatus.Seen(member, heartbeats.apply(member), strays.verdict(member)))
            .toList();
    Set<Long> up = ClusterStatus.disksUp(members);
    return new ClusterStatus(
        seats,
        inTouch,
        members,
        Health.of(view, member -> up.contains(member.getDiskId()), inspected, counts),
        openFiles.get(),
        inspected,
        queries.running(),
        queries.queued());
  }

  private void status(Context context, Caller caller) {
    Predicate<Placement> isSeen =
        it -> isData(it) && (!isLimited(caller) || view.isOf(it, caller::sees));
    ClusterStatus status = look(isSeen);
    ObjectNode body =
        Json.object()
            .put("summary", status.summary())
            .put("dataAtRisk", !status.risks().isEmpty())
            .put("acceptsIngest", status.acceptsIngest())
            .put("versions", Backlog.versions(view).stream().filter(isSeen).count())
            .put(
                "suspendedRetentions",
                isLimited(caller) && status.inTouch()
                    ? view.suspendedRetentions(caller::sees)
                    : view.suspendedRetentions());
    warnings.get().forEach(warning -> body.withArrayProperty("warnings").add(warning));
    if (view.unrestoredDocuments() > 0 && !isLimited(caller)) {
      body.withArrayProperty("warnings")
          .add(
              "a restore is unfinished, and has yet to bring back %d of its documents; if it was broken off, run 'spinecut restore' again"
                  .formatted(view.unrestoredDocuments()));
    }
    view.unfinishedPurges().stream()
        .filter(purge -> caller.sees(purge.getDocument()))
        .forEach(purge ->
            body.withArrayProperty("purges")
                .addObject()
                .put("document", purge.getDocument())
                .put("stage", Purger.stageOf(purge)));
    body.putObject("catalog")
        .put("leader", status.leader())
        .put("voters", status.voters().size())
        .put("votersUp", status.votersUp())
        .put("inTouch", status.inTouch())
        .put("upgraded", view.isUpgraded());
    body.putObject("chunks")
        .put("total", status.storage().chunks())
        .put("underReplicated", status.storage().underReplicated())
        .put("unavailable", status.storage().unavailable());
    if (Requests.flag(context, "names")) {
      ArrayNode named = body.putArray("unavailableVersions");
      List<Version> versions =
          view.versionsOf(status.storage().unavailableUploads(), caller::sees)
              .limit(MOST_NAMED + 1)
              .toList();
      body.put("moreUnavailableVersions", versions.size() > MOST_NAMED);
      versions.stream()
          .limit(MOST_NAMED)
          .forEach(it ->
              named.addObject().put("document", it.getDocument()).put("version", it.getNumber()));
    }
    Backlog whole = Backlog.of(view);
    var backlog =
        new Backlog(whole.placements().stream().filter(isSeen).toList(), whole.olderNodes());
    ArrayNode older =
        body.putObject("conversion")
            .put("versionsLeft", backlog.placements().size())
            .put("chunksLeft", backlog.chunksLeft())
            .putArray("olderNodes");
    backlog.olderNodes().forEach(older::add);
    body.putObject("queries").put("running", status.running()).put("queued", status.queued());
    ArrayNode nodes = body.putArray("nodes");
    for (VoterStatus voter : status.voters()) {
      nodes
          .addObject()
          .put("id", voter.getName())
          .put("role", "catalog")
          .put("machine", voter.getMachine())
          .put("rack", "")
          .put("address", voter.getPeer().getAddress())
          .put("state", CatalogAdmin.counts(voter) ? "up" : "down")
          .put("voter", Json.word(voter.getState()))
          .put("freeBytes", 0);
    }
    for (ClusterStatus.Seen seen : status.members()) {
      nodes
          .addObject()
          .put("id", seen.member().getId())
          .put("role", Json.word(seen.member().getRole()))
          .put("machine", seen.member().getMachine())
          .put("rack", seen.member().getRack())
          .put("address", seen.member().getAddress())
          .put("state", status.state(seen))
          .put("warming", seen.heartbeat().map(Heartbeat::getWarming).orElse(false))
          .put("freeBytes", seen.heartbeat().map(Heartbeat::getFreeBytes).orElse(0L));
    }
    Json.reply(context, 200, body);
  }

  private static void whoami(Context context, Caller caller) {
    ObjectNode body =
        Json.object().put("user", caller.name()).put("role", caller.role().toString());
    if (isLimited(caller)) {
      body.put("documents", caller.documents());
    }
    if (!caller.writes().isEmpty()) {
      body.put("writes", caller.writes());
    }
    Json.reply(context, 200, body);
  }

  private static void describe(Context context) {
    context
        .contentType("application/json")
        .result(Objects.requireNonNull(StatusRoutes.class.getResourceAsStream("openapi.json")));
  }
}
