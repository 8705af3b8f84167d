package io.spinecut.cluster.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadersTest {
  private static final long HEAP_BYTES = 512 << 20;
  private static final long BLOCK_BYTES = 1 << 20;

  private final Readers readers = new Readers(new MemoryPool(HEAP_BYTES));

  @Test
  void oneUsersDownloadsLeaveRoomForAnothersAndGiveAllOfItBack() {
    List<Readers.Download> greedy = fill("ada");
    List<Readers.Download> late = fill("bob");

    assertThat(greedy.getFirst().blocksAhead).isEqualTo(StoredTable.BLOCKS_AHEAD);
    assertThat(late).isNotEmpty().allMatch(download -> download.blocksAhead == 1);
    assertThat(bytes(greedy) + bytes(late)).isLessThanOrEqualTo(HEAP_BYTES / 4);

    greedy.forEach(Readers.Download::close);
    late.forEach(Readers.Download::close);
    assertThat(fill("ada")).hasSameSizeAs(greedy);
  }

  @Test
  void blocksOfAnySizeCanBeReadAlone() {
    try (var download = readers.download("ada", HEAP_BYTES, 0);
        var _ = readers.page(HEAP_BYTES)) {
      assertThat(download.blocksAhead).isEqualTo(1);
    }
  }

  private List<Readers.Download> fill(String user) {
    List<Readers.Download> admitted = new ArrayList<>();
    try {
      while (bytes(admitted) < HEAP_BYTES) {
        admitted.add(readers.download(user, BLOCK_BYTES, 0));
      }
    } catch (SpinecutException e) {
      assertThat(e.code()).isEqualTo("TOO_MANY_TRANSFERS");
    }
    return admitted;
  }

  private static long bytes(List<Readers.Download> downloads) {
    return downloads.stream().mapToLong(it -> (it.blocksAhead + 1) * BLOCK_BYTES).sum();
  }
}
