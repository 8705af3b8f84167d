package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.Spread;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DealerTest {
  @ParameterizedTest
  @CsvSource({"4,4,3", "64,64,25", "64,8,25", "1000,50,40"})
  void everyWorkerGetsAnEvenShareAndManyPartners(int count, int machines, int leastPartners) {
    Dealer dealer = new Dealer("ab", workers(count, machines, 0));
    Map<Member, Integer> copies = new HashMap<>();
    Map<Member, Set<Member>> partners = new HashMap<>();
    for (int slice = 0; slice < 8 * count; slice++) {
      List<Member> group = dealer.group(dealer.turn(slice));
      assertThat(Spread.machines(group)).isEqualTo(3);
      for (Member worker : group) {
        copies.merge(worker, 1, Integer::sum);
        partners.computeIfAbsent(worker, _ -> new HashSet<>()).addAll(group);
      }
    }
    assertThat(copies.values()).hasSize(count).allMatch(share -> Math.abs(share - 24) <= 1);
    IntSummaryStatistics others =
        partners.values().stream().mapToInt(all -> all.size() - 1).summaryStatistics();
    assertThat(others.getMin()).as(others.toString()).isGreaterThanOrEqualTo(leastPartners);
  }

  @Test
  void copiesGoToDifferentRacks() {
    Dealer dealer = new Dealer("ab", workers(12, 12, 3));
    for (int turn = 0; turn < 96; turn++) {
      assertThat(dealer.group(turn)).map(Member::getRack).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "4,true,1000000,1,1",
    "4,true,500000000,64,65",
    "64,true,20000000000,1024,1300",
    "64,false,20000000000,1024,5000",
    "64,true,260000000000,4000,4200",
    "1000,true,100000000000,4000,7000",
    "1000,false,100000000000,4000,10000",
    "500,true,4000000000000,16000,65000",
    "500,false,4000000000000,16000,110000"
  })
  void theChunksFollowTheDocumentAndTheCluster(
      int workers, boolean hinted, long size, int least, int most) {
    SliceSizes sizes = SliceSizes.of(hinted ? size : 0, workers(workers, workers, 0), 64 << 20);
    int chunks = 0;
    for (long offset = 0; offset < size; offset += sizes.at(offset)) {
      chunks++;
    }
    assertThat(chunks).isBetween(least, most);
  }

  private static List<Member> workers(int count, int machines, int racks) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            Member.newBuilder()
                .setId("w" + i)
                .setDiskId(i + 1L)
                .setCores(1)
                .setMachine("m" + i % machines)
                .setRack(racks == 0 ? "" : "r" + i % racks)
                .build())
        .toList();
  }
}
