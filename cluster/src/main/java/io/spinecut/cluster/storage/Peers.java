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
    StorageSettings settings) {

  public StorageService storage(Member worker) {
    return network.storage(worker.getAddress());
  }
}
