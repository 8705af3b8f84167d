package io.spinecut.cluster.storage;

import static io.spinecut.synthetic.SplitMix.mix;

import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sums up a disk's holdings of one upload in 64 bits. The healer works the same sum out from the
 * placement, so a healthy disk reports a word for each version, and not a record for each group.
 */
public final class Fingerprints {
  private Fingerprints() {}

  /** One holding's term in the sum. */
  static long of(int group, long since, long digest, int otherFiles) {
    long identity = mix(mix(group + 2L) + since);
    return mix(mix(identity + digest) + otherFiles);
  }

  /** Replaces the entries of each upload that has the expected fingerprint by the upload's ID. */
  public static Inventory abridge(Inventory whole, InventoryRequest request) {
    Map<String, Long> matching = new LinkedHashMap<>();
    for (Inventory.Entry entry : whole.getEntriesList()) {
      Holding holding = entry.getHolding();
      matching.merge(
          holding.getUpload(),
          of(holding.getGroup(), holding.getSince(), entry.getDigest(), entry.getOtherFiles()),
          Long::sum);
    }
    matching
        .entrySet()
        .removeIf(found -> !found.getValue().equals(request.getExpectedMap().get(found.getKey())));
    Inventory.Builder abridged =
        whole.toBuilder().clearEntries().addAllAsExpected(matching.keySet());
    for (Inventory.Entry entry : whole.getEntriesList()) {
      if (!matching.containsKey(entry.getHolding().getUpload())) {
        abridged.addEntries(entry);
      }
    }
    return abridged.build();
  }
}
