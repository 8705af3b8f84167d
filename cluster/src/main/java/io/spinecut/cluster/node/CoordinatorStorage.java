package io.spinecut.cluster.node;

import io.spinecut.cluster.api.BackupRoutes;
import io.spinecut.cluster.api.ExportRoute;
import io.spinecut.cluster.api.FetchRoutes;
import io.spinecut.cluster.api.Routes;
import io.spinecut.cluster.api.Tickets;
import io.spinecut.cluster.api.UploadRoutes;
import io.spinecut.cluster.backup.Backups;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.Conversions;
import io.spinecut.cluster.ingest.Exports;
import io.spinecut.cluster.ingest.Fetches;
import io.spinecut.cluster.ingest.RemoteFetch;
import io.spinecut.cluster.ingest.RemoteIngest;
import io.spinecut.cluster.ingest.Targets;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.purge.BlankedSegments;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.scheduler.RightOfWay;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.ForgottenVersions;
import io.spinecut.cluster.storage.Healer;
import io.spinecut.cluster.storage.Inspector;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.OpenFiles;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.RemoteStorage;
import io.spinecut.cluster.storage.Standing;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.cluster.storage.StrayCopies;
import io.spinecut.cluster.storage.Suspects;
import io.spinecut.tree.memory.MemoryPool;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A coordinator's part in storage: manifests, uploads, exports, the healer and conversion. */
public final class CoordinatorStorage implements AutoCloseable {
  static final Duration TICK = Duration.ofMillis(200);

  private final RightOfWay rightOfWay = new RightOfWay();
  private final Peers peers;
  private final Manifests manifests;
  private final Uploads uploads;
  private final Fetches fetches;
  private final Chore census;
  private final StrayCopies strays;
  private final Chore straySearch;
  private final Chore lease;
  private final Healer healing;
  private final Chore healer;
  private final Conversions conversions;
  private final Chore converter;
  private final Backups backups;

  private CoordinatorStorage(
      String node,
      Catalog catalog,
      CatalogView view,
      Channels channels,
      Targets targets,
      StorageSettings settings) {
    peers =
        new Peers(
            catalog,
            view,
            address -> new RemoteStorage(channels.get(address), settings.callTimeout()),
            Concurrency.system(),
            settings);
    manifests = new Manifests(view, peers.network(), peers.concurrency());
    uploads =
        new Uploads(
            peers,
            address ->
                new RemoteIngest(
                    channels.get(address), settings.callTimeout(), rightOfWay::giveWay),
            manifests,
            targets,
            new SecureRandom(),
            MemoryPool.PROCESS);
    fetches = uploads.fetches(new RemoteFetch(channels::get, settings.callTimeout()));
    census = new Chore("census", TICK, TICK, () -> peers.census().tick(peers));
    strays = new StrayCopies(peers);
    straySearch = new Chore("stray-copies", TICK, TICK, strays::tick);
    healing = new Healer(node, peers, manifests);
    lease = new Chore("healer-lease", TICK, settings.healInterval(), healing::askForLease);
    healer = new Chore("healer", TICK, TICK, healing::tick);
    conversions = uploads.conversions(node);
    converter = new Chore("conversion", TICK, TICK, conversions::tick);
    backups = new Backups(peers, manifests, channels::get);
  }

  /** The caller keeps the view fresh. The channels should carry no queries. */
  public static CoordinatorStorage start(
      String node, Catalog catalog, CatalogView view, Channels channels, Targets targets) {
    return start(node, catalog, view, channels, targets, StorageSettings.fromSystemProperties());
  }

  public static CoordinatorStorage start(
      String node,
      Catalog catalog,
      CatalogView view,
      Channels channels,
      Targets targets,
      StorageSettings settings) {
    return new CoordinatorStorage(node, catalog, view, channels, targets, settings);
  }

  public Manifests manifests() {
    return manifests;
  }

  OpenFiles openFiles() {
    return peers.census().latest();
  }

  StrayCopies strays() {
    return strays;
  }

  /** Whether a worker may have files that are short of copies, and that no placement gives it. */
  boolean dependsOn(Member worker) {
    return peers.census().dependsOn(worker, peers) || strays.areNeeded(worker);
  }

  Inspector newInspector(Function<Member, Optional<Heartbeat>> heartbeats) {
    return new Inspector(peers, heartbeats, healing::wake);
  }

  /** Empty unless the healer runs here, and fails. */
  List<String> healerWarnings() {
    return healing.warnings();
  }

  Standing standing() {
    return peers.standing();
  }

  Suspects suspects() {
    return peers.suspects();
  }

  Uploads uploads() {
    return uploads;
  }

  Exports exports() {
    return uploads.exports();
  }

  /** Uploads through this coordinator wait while the handler runs. */
  Routes.Handler aheadOfUploads(Routes.Handler handler) {
    return (context, caller) -> {
      try (var _ = rightOfWay.claim()) {
        handler.handle(context, caller);
      }
    };
  }

  /** Adds the routes for uploads, exports and backups. */
  public void addRoutes(Routes routes, Tickets tickets) {
    var uploadRoutes = new UploadRoutes(uploads, tickets, rightOfWay::giveWay);
    uploadRoutes.addTo(routes);
    new FetchRoutes(fetches, uploadRoutes).addTo(routes);
    new ExportRoute(uploads.exports()).addTo(routes);
    new BackupRoutes(backups, tickets).addTo(routes);
  }

  BlankedSegments blankedSegments() {
    return new BlankedSegments(peers);
  }

  ForgottenVersions forgottenVersions() {
    return new ForgottenVersions(peers);
  }

  @Override
  public void close() {
    census.close();
    straySearch.close();
    lease.close();
    healer.close();
    converter.close();
    conversions.close();
    backups.close();
  }
}
