package io.spinecut.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.disk.DiskUse;
import io.spinecut.tree.disk.Pages;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.Manifest;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a disk that counts. The threads that read ahead get their turns between two tasks. */
class ReadAheadTest {
  private static final int PAGE = 512;
  private static final int RECORDS = 120_000;
  private static final String SUM = "sum(/json/_[score > 500]/size)";
  private static final LocalDocument DOCUMENT = records();

  /** As a release stored it, so that every chunk gets a task. */
  private static final Manifest WITHOUT_RANGES = OldManifests.withoutRanges(DOCUMENT.manifest());

  private final TaskRunner runner = new TaskRunner();
  private final Queue<Runnable> jobs = new ArrayDeque<>();
  private final List<CountedFile> files = new ArrayList<>();
  private boolean readsAhead = true;
  private boolean failsAhead;
  private boolean isAhead;

  private static LocalDocument records() {
    Random random = new Random(1);
    String json =
        IntStream.range(0, RECORDS)
            .mapToObj(id ->
                "{\"id\":%d,\"score\":%d,\"size\":%d,\"key\":\"k%016x\",\"note\":\"%x %x\"}\n"
                    .formatted(
                        id,
                        random.nextInt(1_000),
                        random.nextInt(9_000),
                        random.nextLong(),
                        random.nextLong(),
                        random.nextLong()))
            .collect(Collectors.joining());
    return LocalIngest.inMemory(
        json, IngestOptions.of(Format.JSONL).withChunkBytes(2 << 20).withTileRows(2_000));
  }

  private final class CountedFile implements Pages {
    final BitSet present = new BitSet();
    final Chunk chunk;
    int misses;
    int requestsAhead;

    CountedFile(MemorySegment bytes) {
      chunk = ChunkFile.open(bytes, this);
    }

    @Override
    public boolean has(long offset, long length) {
      return (long) present.nextClearBit((int) offset / PAGE) * PAGE >= offset + length;
    }

    @Override
    public long request(long offset, long length) {
      if (isAhead && failsAhead) {
        throw new InternalError("the disk has failed");
      }
      misses += isAhead ? 0 : 1;
      requestsAhead += isAhead ? 1 : 0;
      int before = present.cardinality();
      present.set((int) offset / PAGE, (int) Math.ceilDiv(offset + length, PAGE));
      return (long) PAGE * (present.cardinality() - before);
    }

    @Override
    public void await(long offset, long length) {}
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SUM,
        "for $r in /json/_ group by $k := $r/score mod 3 order by $k return [$k, max($r/size)]"
      })
  void laterTasksFindTheirBytesAndLittleElseIsRead(String query) {
    readsAhead = false;
    Query.Result alone = run(query);
    long needed = bytesRead();
    assertThat(files.get(3).misses).isPositive();

    readsAhead = true;
    Query.Result result = run(query);
    assertThat(result.answer()).isEqualTo(alone.answer());
    assertThat(files.subList(2, files.size())).hasSizeGreaterThan(3).allMatch(it -> it.misses == 0);
    assertThat(bytesRead()).isLessThan(2 * needed);
    assertThat(result.reading().disk().bytes()).isEqualTo(bytesRead());
    assertThat(result.reading().disk().waitedNanos()).isPositive();
  }

  /** The tasks are left with the few tiles that a filter lets through in vain. */
  @Test
  void theFiltersOfALookUpAreReadAhead() {
    String query = "count(/json/_[key = 'k8123456789abcdef'])";
    readsAhead = false;
    assertThat(text(run(query))).isEqualTo("0");
    int alone = laterMisses();
    readsAhead = true;
    assertThat(text(run(query))).isEqualTo("0");
    assertThat(laterMisses()).isLessThan(alone / 2);
  }

  private int laterMisses() {
    return files.stream().skip(1).mapToInt(file -> file.misses).sum();
  }

  @Test
  void aColumnOfAChunkIsOneRequest() {
    var _ = run(SUM);
    Chunk chunk = files.get(3).chunk;
    int tiles =
        IntStream.range(0, chunk.pieceCount()).map(at -> chunk.piece(at).skeleton().size()).sum();
    assertThat(tiles).isGreaterThan(8);
    assertThat(files.get(3).requestsAhead).as("synopses, structure, two columns").isBetween(2, 4);
  }

  @Test
  void ofATileThatItsSynopsisRulesOutNothingElseIsRead() {
    assertThat(text(run("count(/json/_[id < 15000 and score >= 0][size mod 1 = 0])")))
        .isEqualTo("15000");
    ChunkFile late = (ChunkFile) files.get(3).chunk;
    assertThat(files.get(3).requestsAhead).isEqualTo(1);
    assertThat((long) PAGE * files.get(3).present.nextSetBit(0))
        .isGreaterThan(late.bytes().byteSize() * 9 / 10);
  }

  @Test
  void aChunkLikeTheLastOpensInOneRequest() {
    MemorySegment bytes = ((ChunkFile) DOCUMENT.chunks().get(3)).bytes();
    DiskUse disk = new DiskUse(() -> {}, () -> {});
    var _ = disk.inTask(() -> new CountedFile(bytes));
    CountedFile second = disk.inTask(() -> new CountedFile(bytes));
    var _ = disk.inTask(() -> second.chunk.piece(0).tile(0));
    assertThat(second.misses).isEqualTo(1);
  }

  @Test
  void failingToReadAheadCostsOnlyTime() {
    String expected = text(run(SUM));
    failsAhead = true;
    assertThat(text(run(SUM))).isEqualTo(expected);
    assertThat(files.get(3).misses).isPositive();
  }

  @Test
  void nothingIsPlannedWhileAllIsInMemory() {
    evict();
    files.forEach(file -> file.present.set(0, 1 << 20));
    readsAhead = false;
    var result = Query.parse(SUM).run(DOCUMENT.manifest(), Page.FIRST, this::run);
    assertThat(jobs).isEmpty();
    assertThat(result.reading().disk().bytes()).isZero();
  }

  private static String text(Query.Result result) {
    return ((Answer.Scalar) result.answer()).value().text();
  }

  private long bytesRead() {
    return files.stream().mapToLong(file -> (long) PAGE * file.present.cardinality()).sum();
  }

  private void evict() {
    files.clear();
    jobs.clear();
    runner.forget();
    DOCUMENT.chunks().forEach(chunk -> files.add(new CountedFile(((ChunkFile) chunk).bytes())));
  }

  private Query.Result run(String query) {
    evict();
    return Query.parse(query).run(WITHOUT_RANGES, Page.FIRST, this::run);
  }

  private List<byte[]> run(Superstep superstep) {
    List<Superstep.Task> tasks = superstep.tasks();
    ReadAhead.Tasks listed =
        new ReadAhead.Tasks() {
          @Override
          public int size() {
            return tasks.size();
          }

          @Override
          public void open(int task, BiConsumer<Chunk, byte[]> reader) {
            reader.accept(files.get(tasks.get(task).chunk()).chunk, tasks.get(task).input());
          }
        };
    var call = new ReadAhead(runner, jobs::add).begin(superstep.shared(), listed, () -> false);
    List<byte[]> outputs = new ArrayList<>();
    for (Superstep.Task task : tasks) {
      Chunk chunk = files.get(task.chunk()).chunk;
      outputs.add(
          call.run(
              outputs.size(),
              () -> runner.run(superstep.shared(), chunk, task.input(), () -> false)));
      isAhead = true;
      while (readsAhead && !jobs.isEmpty()) {
        jobs.remove().run();
      }
      isAhead = false;
    }
    return outputs;
  }
}
