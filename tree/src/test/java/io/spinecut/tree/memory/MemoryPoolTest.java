package io.spinecut.tree.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MB = 1 << 20;

  /** It has 192 MB. Downloads, decoders and markup may each take 80, and are assured of 10. */
  private final MemoryPool pool = new MemoryPool(320 * MB);

  private final Room downloads = pool.room(MemoryUse.DOWNLOADS);
  private final Room decoders = pool.room(MemoryUse.DECODERS);
  private final Room markup = pool.room(MemoryUse.MARKUP);

  @Test
  void usesKeepToTheirLimitsAndTogetherToThePoolButNoneIsShutOut() {
    assertThat(fill(downloads)).hasSize(80);
    assertThat(fill(decoders)).hasSize(80);
    List<Room.Share> last = fill(markup);
    assertThat(last).hasSize(32);
    assertThat(fill(pool.room(MemoryUse.PAGES))).hasSize(10);
    assertThat(pool.room(MemoryUse.REPLIES).share().tryAdd(11 * MB)).isFalse();
    assertThat(pool.room(MemoryUse.REPLIES).share().tryResize(11 * MB)).isTrue();

    last.forEach(Room.Share::close);
    last.forEach(Room.Share::close);
    assertThat(pool.reserved(MemoryUse.MARKUP)).isZero();
  }

  @Test
  void whatOneUseGivesBackGoesToThoseWhoWaitForAnother() throws Exception {
    List<Room.Share> first = fill(downloads);
    var _ = fill(decoders);
    var _ = fill(markup);
    assertThat(markup.enter(MB, Duration.ZERO)).isEmpty();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var waiting =
          Stream.generate(() -> threads.submit(() -> markup.enter(8 * MB))).limit(6).toList();
      first.forEach(Room.Share::close);
      for (var each : waiting) {
        var _ = each.get();
      }
    }
    assertThat(markup.taken()).isEqualTo(80 * MB);
  }

  @Test
  void cachesShrinkAsThePoolFillsAndGrowAgain() {
    AtomicLong allowed = pool.manage(new AtomicLong(), 400, AtomicLong::getAndSet);
    List<Room.Share> first = fill(downloads);
    assertThat(allowed).hasValue(300);
    List<Room.Share> second = fill(decoders);
    assertThat(allowed).hasValue(100);
    first.forEach(Room.Share::close);
    second.forEach(Room.Share::close);
    assertThat(pool.emptyCaches()).isEqualTo(400);
    assertThat(allowed).hasValue(400);
  }

  private static List<Room.Share> fill(Room room) {
    return Stream.generate(room::share).takeWhile(share -> share.tryResize(MB)).toList();
  }
}
