package io.spinecut.cluster.node;

import io.grpc.Channel;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.api.AdminRoutes;
import io.spinecut.cluster.api.ApiServer;
import io.spinecut.cluster.api.Arrivals;
import io.spinecut.cluster.api.ConsoleFailover;
import io.spinecut.cluster.api.DerivationRoutes;
import io.spinecut.cluster.api.DocumentRoutes;
import io.spinecut.cluster.api.Guard;
import io.spinecut.cluster.api.HeapStrikes;
import io.spinecut.cluster.api.Metrics;
import io.spinecut.cluster.api.ProjectionRoutes;
import io.spinecut.cluster.api.PurgeRoutes;
import io.spinecut.cluster.api.QueryRoutes;
import io.spinecut.cluster.api.QueryTargets;
import io.spinecut.cluster.api.ResultRoutes;
import io.spinecut.cluster.api.Routes;
import io.spinecut.cluster.api.StatusRoutes;
import io.spinecut.cluster.api.SubtreeRoute;
import io.spinecut.cluster.api.Tickets;
import io.spinecut.cluster.api.TokenRoutes;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.VotersTokens;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.exchange.Exchanger;
import io.spinecut.cluster.ingest.AppendEndpoint;
import io.spinecut.cluster.ingest.AppendHomes;
import io.spinecut.cluster.projections.LostBuilds;
import io.spinecut.cluster.projections.ProjectionAdvisor;
import io.spinecut.cluster.projections.ProjectionBudget;
import io.spinecut.cluster.projections.ProjectionBuilder;
import io.spinecut.cluster.projections.ProjectionGuesser;
import io.spinecut.cluster.projections.ProjectionRoom;
import io.spinecut.cluster.projections.ProjectionSettings;
import io.spinecut.cluster.purge.BlankedSegments;
import io.spinecut.cluster.purge.Leftovers;
import io.spinecut.cluster.purge.Purger;
import io.spinecut.cluster.queries.AnswerHomes;
import io.spinecut.cluster.queries.Evaluator;
import io.spinecut.cluster.queries.NamedDocuments;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.queries.RecentAnswers;
import io.spinecut.cluster.queries.ResultGuard;
import io.spinecut.cluster.queries.ResultService;
import io.spinecut.cluster.queries.Reuse;
import io.spinecut.cluster.queries.SharedForms;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.HedgePolicy;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.security.ReloadingKey;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Standing;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.Layout;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts a coordinator together. It keeps nothing durable but its audit log and its witness. */
final class Coordinator {
  /** This is also how long a revoked token may still be accepted. */
  private static final Duration REFRESH = Duration.ofMillis(200);

  private static final Duration GUESSES = Duration.ofSeconds(1);
  private static final Duration UPKEEP = Duration.ofSeconds(5);
  private static final Duration OUT_OF_TOUCH = Duration.ofSeconds(5);

  private final ResultGuard guard = new ResultGuard(Heap::admits);
  private final CompletableFuture<QueryService> started = new CompletableFuture<>();
  private final CatalogView view;
  private final Channels channels;
  private final Channels transfers;
  private final Dispatcher dispatcher;
  private final Exchanger exchanger;
  private final CoordinatorStorage storage;
  private final NamedDocuments documents;
  private final ProjectionSettings projecting = ProjectionSettings.fromSystemProperties();
  private final ProjectionAdvisor advisor;
  private final ProjectionChooser projections;
  private volatile long refreshedNanos = System.nanoTime() - OUT_OF_TOUCH.toNanos();

  private Coordinator(NodeConfig config, NodeIdentity identity, CatalogLink link, Parts parts) {
    Catalog catalog = link.catalog();
    view = new CatalogView(catalog);
    channels = parts.add(new Channels(identity, link.fence()));
    dispatcher =
        parts.add(
            new Dispatcher(id -> channels.get(address(id)), HedgePolicy.DEFAULT, guard::arrived));
    exchanger = parts.add(new Exchanger(view::members, channels::get, dispatcher::isSuspect));
    transfers = parts.add(Channels.forTransfers(identity, link.fence()));
    storage =
        parts.add(
            CoordinatorStorage.start(
                config.id(), catalog, view, transfers, new QueryTargets(started::join)));
    storage.uploads().sendAppendsTo(new AppendHomes(link.voters()::seats, transfers::get));
    advisor = new ProjectionAdvisor(catalog, view, projecting);
    projections = new ProjectionChooser(view, advisor::note);
    documents = new NamedDocuments(storage.manifests()::load);
  }

  /** {@code leads} tells whether the catalog's leader is in this process. */
  static ApiServer start(
      NodeConfig config,
      NodeIdentity identity,
      CatalogLink link,
      BooleanSupplier leads,
      AppendEndpoint appends,
      Routes routes,
      ApiAddresses apis,
      SharedForms forms,
      Consumer<String> onStop,
      Parts parts) {
    var coordinator = new Coordinator(config, identity, link, parts);
    appends.serve(coordinator.storage.uploads());
    return coordinator.serve(config, identity, link, leads, routes, apis, forms, onStop, parts);
  }

  private ApiServer serve(
      NodeConfig config,
      NodeIdentity identity,
      CatalogLink link,
      BooleanSupplier leads,
      Routes routes,
      ApiAddresses apis,
      SharedForms forms,
      Consumer<String> onStop,
      Parts parts) {
    Catalog catalog = link.catalog();
    Monitor monitor =
        new Monitor(
            config.id(),
            link,
            view,
            channels,
            transfers,
            dispatcher,
            storage.standing(),
            storage.suspects());
    parts.add(new Chore("view", Duration.ZERO, REFRESH, this::refresh));
    parts.add(new Chore("heartbeats", Duration.ZERO, Monitor.TICK, monitor::tick));
    parts.add(new Chore("worker-states", Monitor.REVIEW, Monitor.REVIEW, monitor::review));
    parts.add(new Chore("reach", Standing.INTERVAL, Standing.INTERVAL, monitor::compareReach));
    if (config.warmup()) {
      Warmup warmup = parts.add(new Warmup(config.dir(), catalog));
      warmup.keepTo(monitor.idleGateOn(config.host()));
      warmup.start(identity);
      parts.add(Warmup.startOnLedger(catalog));
    }

    AuditLog audit = parts.add(new AuditLog(config.dir().resolve("audit"), InstantSource.system()));
    Metrics metrics = parts.add(new Metrics(audit));
    Reuse reuse =
        RecentAnswers.configuredBytes() == 0
            ? null
            : parts.add(new Reuse(new AnswerHomes(link.voters()::seats, channels::get)));
    Evaluator evaluator =
        forms.serve(
            this::open,
            () -> coordinators(link),
            version -> VersionInfo.of(version).sourceBytes() >= projecting.leastBytes());
    QueryService queries =
        new QueryService(
            catalog, evaluator, metrics, config.runningQueries(), config.waitingQueries(), reuse);
    started.complete(queries);
    var newVersions = new NewVersions(view, queries, storage.manifests());
    parts.add(new Chore("new-versions", REFRESH, REFRESH.dividedBy(2), newVersions::follow));
    CatalogAdmin voters = new CatalogAdmin(channels, link.voters());

    StoredResults stored = new StoredResults(catalog, view, transfers::get);
    ResultService results = new ResultService(queries, stored);
    new QueryRoutes(queries, results, catalog, storage.manifests(), projections, leads)
        .addTo(routes);
    // So far, the only PUT is that of a query.
    routes.wrap(HandlerType.PUT, storage::aheadOfUploads);
    Arrivals arrivals = new Arrivals(view::position, System::nanoTime);
    parts.add(new Chore("arrivals", Arrivals.TICK, Arrivals.TICK, arrivals::tick));
    Tickets tickets = new Tickets(catalog, view, arrivals);
    tickets.addTo(routes);
    new ResultRoutes(results, catalog, tickets).addTo(routes);
    new DocumentRoutes(catalog, storage.manifests(), tickets).addTo(routes);
    var inspector = storage.newInspector(monitor::heartbeat);
    parts.add(new Chore("inspection", Duration.ZERO, CoordinatorStorage.TICK, inspector::tick));
    ReloadingKey key =
        config.apiTls() ? new ReloadingKey(config.apiCertificate(), config.apiKey()) : null;
    if (key != null) {
      parts.add(new Chore("api-certificate", UPKEEP, UPKEEP, key::reload));
    }
    apis.share(storage::healerWarnings);
    new StatusRoutes(
            view,
            voters,
            monitor::heartbeat,
            storage::openFiles,
            storage.strays(),
            inspector,
            queries,
            metrics,
            () -> warnings(key, apis))
        .addTo(routes);
    new AdminRoutes(view, voters, tickets, storage::dependsOn, config.dir()).addTo(routes);
    new TokenRoutes(catalog, view, tickets).addTo(routes);
    storage.addRoutes(routes, tickets);
    new SubtreeRoute(storage.exports(), queries, stored).addTo(routes);

    var derivations =
        parts.add(new Derivations(catalog, storage.uploads(), queries, stored, transfers::get));
    new DerivationRoutes(derivations, tickets).addTo(routes);
    var leftovers =
        new Leftovers(catalog, view, voters, transfers::get, storage.forgottenVersions());
    var purger = parts.add(new Purger(config.id(), catalog, view, derivations, leftovers));
    parts.add(new Chore("purges", Purger.TICK, Purger.TICK, purger::tick));
    parts.add(
        new Chore(
            "blanked-segments",
            Purger.TICK,
            BlankedSegments.TICK,
            storage.blankedSegments()::tick));
    new PurgeRoutes(purger, tickets).addTo(routes);
    var budget = new ProjectionBudget(catalog, view, projecting);
    var guesser = new ProjectionGuesser(config.id(), catalog, view, this::open, projecting);
    new ProjectionRoutes(catalog, view, tickets, advisor, guesser, budget).addTo(routes);
    var builder = new ProjectionBuilder(config.id(), catalog, view, derivations);
    parts.add(new Chore("projections", REFRESH, REFRESH, builder::tick));
    parts.add(new Chore("projection-advice", REFRESH, REFRESH, advisor::advise));
    parts.add(new Chore("projection-guesses", Duration.ZERO, GUESSES, guesser::tick));
    parts.add(new Chore("projection-uses", UPKEEP, UPKEEP, () -> projections.reportUses(catalog)));
    parts.add(new Chore("projection-budget", UPKEEP, UPKEEP, budget::enforce));
    var room = new ProjectionRoom(config.id(), catalog, view, monitor::heartbeat);
    parts.add(new Chore("projection-room", GUESSES, ProjectionRoom::rest, room::tick));
    var lost = new LostBuilds(catalog, view, inspector::latest);
    parts.add(new Chore("lost-projections", UPKEEP, UPKEEP, lost::discard));
    metrics.watch(view, builder, projections);
    VotersTokens lastKnown = new VotersTokens(view, voters);
    Runnable findApis = () -> apis.tick(coordinating(link), channels::get);
    parts.add(new Chore("api-addresses", Duration.ZERO, ApiAddresses.TICK, findApis));
    var failover = new ConsoleFailover(apis::urls);
    failover.addTo(routes);
    new HeapStrikes(catalog).watch(routes);
    ApiServer api;
    try {
      api =
          parts.add(
              new ApiServer(
                  new ApiServer.Listener(config.apiHost(), config.apiPort(), key, failover),
                  new Guard(
                      secret -> caller(view.authenticateCurrently(secret)),
                      secret -> caller(lastKnown.authenticate(secret)),
                      view::likelyUser,
                      audit),
                  routes,
                  () -> System.nanoTime() - refreshedNanos < OUT_OF_TOUCH.toNanos()));
    } finally {
      // Closed before the server, so that waiting callers are told to go elsewhere.
      parts.add(queries);
    }
    metrics.watch(api);
    if (config.role() == NodeConfig.Role.COORDINATOR) {
      Presence presence =
          new Presence(config, Member.Role.COORDINATOR, 0, link, Heartbeat::getDefaultInstance);
      RpcServer server =
          parts.add(
              RpcServer.start(
                  config.host(),
                  config.port(),
                  identity,
                  List.of(presence, link.witness(), apis, forms),
                  link.fence()));
      parts.add(presence.announce(server.address(), new Twins(transfers, link.fence(), onStop)));
    }
    return api;
  }

  /** The addresses of the nodes that may serve the API. */
  private List<String> coordinating(CatalogLink link) {
    Stream<String> apart =
        view.members().stream()
            .filter(member -> member.getRole() == Member.Role.COORDINATOR)
            .map(Member::getAddress);
    return Stream.concat(link.voters().seats().stream(), apart).toList();
  }

  private static List<String> warnings(@Nullable ReloadingKey key, ApiAddresses apis) {
    List<String> own = key == null ? List.of() : key.warnings(Instant.now());
    return Stream.concat(own.stream(), apis.warnings().stream()).toList();
  }

  private void refresh() {
    view.follow();
    refreshedNanos = System.nanoTime();
  }

  private Optional<Caller> caller(Optional<Token> live) {
    if (live.isEmpty() && !view.hasTokens()) {
      throw SpinecutException.unavailable("NOT_READY", "the catalog has no token yet");
    }
    return live.map(token -> TokenRoutes.holderOf(token, Instant.now()));
  }

  private String address(String worker) {
    return view.member(worker)
        .orElseThrow(
            () -> SpinecutException.unavailable("NODE_UNREACHABLE", "it has left the cluster"))
        .getAddress();
  }

  /** All nodes that may serve the API, this one included. */
  private List<Channel> coordinators(CatalogLink link) {
    Stream<String> apart =
        view.members().stream()
            .filter(member -> member.getRole() == Member.Role.COORDINATOR)
            .map(Member::getAddress);
    return Stream.concat(link.voters().seats().stream(), apart)
        .<Channel>map(channels::get)
        .toList();
  }

  private Evaluator.Opened open(String queryId, QueryVersions versions) {
    Layout layout = documents.layout(versions);
    Locations locations =
        layout instanceof DocumentSet set
            ? new SetLocations(view, versions.named(), set)
            : new VersionLocations(view, versions.own(), (Manifest) layout);
    return new Evaluator.Opened(
        layout, dispatcher.executor(queryId, locations), guard, exchanger, projections);
  }
}
