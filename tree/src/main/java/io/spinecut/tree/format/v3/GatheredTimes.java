package io.spinecut.tree.format.v3;

import io.spinecut.tree.Limb;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.GatheredColumn.Part;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The times of a {@link GatheredColumn}. Each part's forms follow those of the parts before. */
record GatheredTimes(
    List<Part> parts, List<ZonedTimes> sources, Limb instants, Scratch.Pool temporary)
    implements ZonedTimes {
  /** Null unless all parts have times, with one separator, that fit in one limb. */
  static @Nullable ZonedTimes of(int rows, List<Part> parts, Scratch.Pool temporary) {
    List<ZonedTimes> sources = new ArrayList<>();
    GatheredLimb instants = null;
    for (Part part : parts) {
      ZonedTimes own = part.column().zonedTimes();
      if (own == null) {
        return null;
      }
      sources.add(own);
      if (instants == null) {
        instants = new GatheredLimb(rows, part, own.instants(), temporary);
      } else if (own.separator() != sources.getFirst().separator()
          || !instants.take(part, own.instants())) {
        return null;
      }
    }
    return instants == null ? null : new GatheredTimes(parts, sources, instants, temporary);
  }

  @Override
  public byte separator() {
    return sources.getFirst().separator();
  }

  @Override
  public List<Zone> zones() {
    return sources.stream().flatMap(source -> source.zones().stream()).toList();
  }

  @Override
  public void forms(int[] into) {
    for (int at = 0, before = 0; at < parts.size(); at++) {
      Part part = parts.get(at);
      int[] from = part.sources();
      int[] to = part.rows();
      int mark = temporary.mark();
      int[] own = temporary.ints(part.column().rows());
      sources.get(at).forms(own);
      for (int i = 0; i < part.count(); i++) {
        into[to[i]] = before + own[from[i]];
      }
      temporary.release(mark);
      before += sources.get(at).zones().size();
    }
  }
}
