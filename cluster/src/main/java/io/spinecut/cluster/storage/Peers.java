package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;

/** Everything outside a coordinator that its storage code touches. A simulation replaces it all. */
public record Peers(
    Catalog catalog,
    CatalogView view,
    StorageService.Network network,
    Concurrency concurrency,
    StorageSettings settings,
    Census census,
    Standing standing,
    Suspects suspects) {

  public Peers(
      Catalog catalog,
      CatalogView view,
      StorageService.Network network,
      Concurrency concurrency,
      StorageSettings settings) {
    this(
        catalog,
        view,
        network,
        concurrency,
        settings,
        new Census(),
        new Standing(catalog, concurrency),
        new Suspects(concurrency, settings.callTimeout().multipliedBy(3)));
  }

  public StorageService storage(Member worker) {
    return network.storage(worker.getAddress());
  }

  /** Takes or renews a chore's lease, unless another coordinator is better placed for chores. */
  public boolean acquireLease(String chore, String node) {
    return !standing.hasLongBeenOutdone()
        && catalog.acquireLease(chore, node, settings.healInterval().multipliedBy(3));
  }
}
