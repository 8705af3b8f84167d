package io.spinecut.cluster.exchange;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReducersTest {
  @Test
  void onlyALostWorkersPartitionsMoveAndTheyAreSharedOut() {
    List<Member> workers =
        Stream.of("a", "b", "c", "d", "e")
            .map(id -> Member.newBuilder().setId(id).setMachine(id).build())
            .toList();
    Reducers before = reducers(workers, workers);
    Reducers after = reducers(workers.subList(1, 5), workers);

    var moves =
        IntStream.range(0, 100)
            .filter(at -> !home(before, at).equals(home(after, at)))
            .boxed()
            .collect(groupingBy(at -> home(before, at) + home(after, at), counting()));

    assertThat(moves).containsOnlyKeys("ab", "ac", "ad", "ae");
    assertThat(moves.values()).containsOnly(5L);
  }

  @Test
  void aPartitionKeepsAnotherChoiceWhenAllButOneAreAvoided() {
    List<Member> workers =
        Stream.of("a", "b", "c")
            .map(id -> Member.newBuilder().setId(id).setMachine(id).build())
            .toList();
    Reducers reducers = reducers(workers.subList(0, 1), workers);
    assertThat(reducers.holders(0)).extracting(it -> it.worker()).containsExactly("a", "b", "c");
    assertThat(Stream.of("a", "b", "c").filter(reducers::avoids)).containsExactly("b", "c");
  }

  @Test
  void partitionsGoToHoldersAndToNoOtherWorkerThatIsWarming() {
    List<Member> workers =
        Stream.of("a", "b", "c", "d", "e")
            .map(id -> Member.newBuilder().setId(id).setMachine(id).build())
            .toList();
    assertThat(Reducers.fit(workers, Set.of("a", "b"), _ -> true)).isEqualTo(workers.subList(0, 2));
    assertThat(Reducers.fit(workers, Set.of("a", "b", "c"), "d"::equals))
        .isEqualTo(workers.subList(0, 4));
    assertThat(Reducers.fit(workers, Set.of(), "ab"::contains)).isEqualTo(workers.subList(0, 2));
    assertThat(Reducers.fit(workers, Set.of(), _ -> false)).isEqualTo(workers);
  }

  /** A query's first table may be on two workers, and its second on all. */
  @Test
  void homesOutlastALossButNotATableOnManyMoreWorkers() {
    List<Member> workers =
        Stream.of("a", "b", "c", "d", "e")
            .map(id -> Member.newBuilder().setId(id).build())
            .toList();
    List<String> few = Reducers.homes(List.of(), workers.subList(0, 2), 0);
    assertThat(Reducers.homes(few, workers.subList(1, 3), 0)).containsExactly("a", "b");
    assertThat(Reducers.homes(few, workers, 0)).hasSize(5);
  }

  @Test
  void noPartitionHasAllItsChoicesInOneRack() {
    for (int racks = 2; racks <= 4; racks++) {
      List<Member> workers = inRacks(racks, 4);
      for (List<Member> fit : List.of(workers, workers.subList(0, 4), workers.subList(0, 5))) {
        Reducers reducers = reducers(fit, workers);
        for (int partition = 0; partition < 100; partition++) {
          var chosen = reducers.holders(partition).stream().map(it -> it.worker()).toList();
          assertThat(chosen).hasSize(3).doesNotHaveDuplicates();
          assertThat(chosen.stream().map(id -> id.charAt(0)).distinct()).hasSizeGreaterThan(1);
        }
      }
    }
  }

  @Test
  void aLostRacksPartitionsGoToAsManyWorkers() {
    List<Member> workers = inRacks(3, 4);
    Reducers reducers = reducers(workers, workers);
    assertThat(
            IntStream.range(0, 100)
                .filter(partition -> home(reducers, partition).startsWith("0"))
                .mapToObj(partition -> reducers.holders(partition).get(1).worker())
                .distinct())
        .hasSize(4)
        .noneMatch(id -> id.startsWith("0"));
  }

  /** An ID begins with its rack, so that the workers of one are neighbours by name. */
  private static List<Member> inRacks(int racks, int each) {
    return IntStream.range(0, racks * each)
        .mapToObj(at -> at / each + "-" + at % each)
        .map(id -> Member.newBuilder().setId(id).setMachine(id).setRack(id.substring(0, 1)).build())
        .toList();
  }

  /** For a hundred partitions. */
  private static Reducers reducers(List<Member> fit, List<Member> all) {
    return new Reducers(Reducers.homes(List.of(), all, 3), task -> (task + 0.5) / 100, fit, all);
  }

  private static String home(Reducers reducers, int partition) {
    return reducers.holders(partition).getFirst().worker();
  }
}
