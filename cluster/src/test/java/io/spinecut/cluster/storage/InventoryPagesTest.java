package io.spinecut.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InventoryPagesTest {
  private final List<Holding> onDisk = new ArrayList<>();

  /** Each share is in percent: of uploads that the disk has, and that are expected of it. */
  @ParameterizedTest
  @CsvSource({"100, 100", "100, 0", "0, 100", "50, 50", "100, 30", "0, 0"})
  void pagesAreBoundedAndAddUpToTheWhole(int held, int expected) {
    var random = new Random(1);
    InventoryRequest.Builder request = InventoryRequest.newBuilder();
    for (int at = 0; at < 35_000; at++) {
      String upload = Long.toHexString(random.nextLong());
      if (random.nextInt(100) < held) {
        onDisk.addAll(List.of(Holdings.of(upload, 0, 0), Holdings.of(upload, 1, 0)));
      }
      if (random.nextInt(100) < expected) {
        request.putExpected(upload, Fingerprints.of(0, 0, 0, 0) + Fingerprints.of(1, 0, 0, 0));
      }
    }
    Inventory whole = answer(request.build());

    Inventory paged =
        InventoryPages.gather(
            request.build(),
            page -> {
              Inventory reply = answer(page);
              assertThat(page.getExpectedCount()).isLessThanOrEqualTo(InventoryPages.SIZE);
              assertThat(reply.getEntriesCount() + 2 * reply.getAsExpectedCount())
                  .isLessThanOrEqualTo(InventoryPages.SIZE);
              return reply;
            });

    assertThat(whole.getEntriesCount() + 2 * whole.getAsExpectedCount()).isEqualTo(onDisk.size());
    assertThat(summary(paged)).isEqualTo(summary(whole));
  }

  private Inventory answer(InventoryRequest request) {
    InventoryPages.Page page = InventoryPages.select(onDisk, request);
    Inventory.Builder reply = Inventory.newBuilder().setMoreAfter(page.moreAfter());
    page.holdings().forEach(holding -> reply.addEntriesBuilder().setHolding(holding));
    return Fingerprints.abridge(reply.build(), request);
  }

  private static List<String> summary(Inventory inventory) {
    List<String> lines = new ArrayList<>(inventory.getAsExpectedList());
    inventory.getEntriesList().forEach(it -> lines.add(Holdings.folderName(it.getHolding())));
    return lines.stream().sorted().toList();
  }
}
