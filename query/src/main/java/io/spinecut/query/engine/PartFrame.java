package io.spinecut.query.engine;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.physical.Sink;

/** A worker's frame for the {@link Parts} of one tile's rows. */
final class PartFrame extends TilelessFrame {
  /** Arrays for more parts aren't worth holding on to. */
  private static final int MOST_LENT = 1 << 17;

  private final Frame owners;

  <V> PartFrame(Graph graph, Parts<V> parts, Parts.Split<V> split) {
    super(
        graph,
        split.size() <= MOST_LENT ? split.owners().scratch().other(split.size()) : new Scratch(),
        split.size());
    this.owners = split.owners();
    remember(parts, split);
  }

  @Override
  public <R> R result(Sink<R> sink) {
    return owners.result(sink);
  }
}
