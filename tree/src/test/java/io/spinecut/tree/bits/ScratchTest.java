package io.spinecut.tree.bits;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class ScratchTest {
  private static final int TOO_LARGE_TO_RETAIN = 32 << 20;

  @Test
  void theArraysOfALargeTileGoWithItThoughTheThreadOpensNoOther() {
    var kept = new WeakReference<>(Scratch.forNewTile().kept.bytes(TOO_LARGE_TO_RETAIN));
    System.gc();
    assertThat(kept.refersTo(null)).isTrue();

    var temporary = new WeakReference<>(Scratch.forNewTile().temporary.bytes(TOO_LARGE_TO_RETAIN));
    System.gc();
    assertThat(temporary.refersTo(null)).isTrue();
  }

  @Test
  void thoseOfAnOrdinaryTileServeTheNext() {
    long[] first = Scratch.forNewTile().kept.longs(1_000);
    System.gc();

    assertThat(Scratch.forNewTile().kept.longs(1_000)).isSameAs(first);
  }
}
