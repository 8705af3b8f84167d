package io.spinecut.cluster.storage;

import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.tree.error.SpinecutException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Takes an inventory in pages, each for a range of upload IDs. So neither the size of a call nor
 * its time grows with the versions on a disk.
 */
final class InventoryPages {
  /** Of expected uploads in a request, and about so many holdings in a reply. */
  static final int SIZE = 10_000;

  /**
   * A worker's holdings for one reply. Those of an upload stay together.
   *
   * @param moreAfter empty if no page follows
   */
  record Page(List<Holding> holdings, String moreAfter) {}

  private InventoryPages() {}

  /** The caller's side. */
  static Inventory gather(InventoryRequest whole, Function<InventoryRequest, Inventory> worker) {
    NavigableMap<String, Long> expected = new TreeMap<>(whole.getExpectedMap());
    InventoryRequest bare = whole.toBuilder().clearExpected().build();
    Inventory page = worker.apply(request(bare, expected, ""));
    Inventory.Builder all = page.toBuilder().clearMoreAfter();
    while (!page.getMoreAfter().isEmpty()) {
      page = worker.apply(request(bare, expected, page.getMoreAfter()));
      if (page.getDisk() != all.getDisk()) {
        throw SpinecutException.unavailable("NODE_UNREACHABLE", "the worker has changed its disk");
      }
      all.addAllEntries(page.getEntriesList()).addAllAsExpected(page.getAsExpectedList());
      all.addAllUnsynced(page.getUnsyncedList());
    }
    return all.build();
  }

  private static InventoryRequest request(
      InventoryRequest bare, NavigableMap<String, Long> expected, String after) {
    InventoryRequest.Builder request = bare.toBuilder().setAfterUpload(after).setPaged(true);
    expected.tailMap(after, false).entrySet().stream()
        .limit(SIZE)
        .forEachOrdered(
            it -> request.putExpected(it.getKey(), it.getValue()).setUntilUpload(it.getKey()));
    if (expected.higherKey(request.getUntilUpload()) == null || request.getExpectedCount() == 0) {
      request.clearUntilUpload();
    }
    return request.build();
  }

  /** The worker's side. */
  static Page select(List<Holding> wanted, InventoryRequest request) {
    String until = request.getUntilUpload();
    List<Holding> inRange =
        wanted.stream()
            .filter(it -> it.getUpload().compareTo(request.getAfterUpload()) > 0)
            .filter(it -> until.isEmpty() || it.getUpload().compareTo(until) <= 0)
            .toList();
    if (!request.getPaged() || inRange.size() <= SIZE) {
      return new Page(inRange, until);
    }
    String last =
        inRange.stream()
            .map(Holding::getUpload)
            .sorted(Comparator.naturalOrder())
            .skip(SIZE - 1)
            .findFirst()
            .orElseThrow();
    return new Page(
        inRange.stream().filter(it -> it.getUpload().compareTo(last) <= 0).toList(), last);
  }
}
