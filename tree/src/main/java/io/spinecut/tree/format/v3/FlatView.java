package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.Bits;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Some nodes of a tile or a lane, none above another, as rows that are all roots. */
abstract class FlatView implements Tile {
  final Tile whole;

  FlatView(Tile whole) {
    this.whole = whole;
  }

  @Override
  public int hole() {
    return -1;
  }

  @Override
  public void parentheses(long[] into) {
    StoredTile.writeLeaves(rows(), into);
  }

  @Override
  public void roots(long[] into) {
    Bits.fill(into, rows());
  }

  @Override
  public boolean parents(long[] into) {
    Bits.clearAll(into, rows());
    return true;
  }

  @Override
  public boolean followed(long[] into) {
    Bits.fill(into, rows());
    Bits.clear(into, rows() - 1);
    return true;
  }

  @Override
  public void forEachLabel(LabelTest test, Consumer<Label> visitor) {
    whole.forEachLabel(test, visitor);
  }

  @Override
  public void forEachNamespace(BiConsumer<String, String> visitor) {
    whole.forEachNamespace(visitor);
  }

  @Override
  public long bytesRead() {
    return whole.bytesRead();
  }

  @Override
  public Tile unfolded() {
    return whole.unfolded();
  }

  @Override
  public Tile expanded() {
    return whole.expanded();
  }
}
