package io.spinecut.tree.census;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which names lie under which, among the first nodes of a walk. Its size is bounded: a recursion is
 * folded into the entry that it repeats, and names past a limit share one entry.
 */
public final class NameOutline implements DocumentVisitor {
  private static final int MOST_ENTRIES = 1000;
  private static final int MOST_CHILDREN = 150;
  private static final int MOST_LEVELS = 32;
  private static final int LONGEST_NAME = 128;
  private static final int SAMPLE_CODE_POINTS = 60;

  /**
   * The nodes of one name under one entry.
   *
   * @param level 0 for the root element
   * @param name with an at sign for an attribute. Null stands for all names that aren't listed
   * @param repeats the level of the ancestor whose entries also count what lies below these, or -1
   */
  public record Entry(
      int level,
      @Nullable String name,
      long count,
      Set<JsonType> types,
      String sample,
      int repeats) {}

  private static final class Place {
    final @Nullable Place parent;
    final @Nullable String name;
    final int level;
    final Map<@Nullable String, Place> children = new LinkedHashMap<>();
    final Set<JsonType> types = EnumSet.noneOf(JsonType.class);
    final @Nullable Place repeated;
    long count;
    String sample = "";

    Place(@Nullable Place parent, @Nullable String name) {
      this.parent = parent;
      this.name = name;
      level = parent == null ? -1 : parent.level + 1;
      repeated = parent == null || name == null ? null : parent.earlier(name);
    }

    /** One name alone says too little, since every array's items are called alike. */
    private @Nullable Place earlier(String child) {
      for (Place above = this; above.parent != null; above = above.parent) {
        if (child.equals(above.name) && Objects.equals(name, above.parent.name)) {
          return above;
        }
      }
      return null;
    }
  }

  private final long mostNodes;
  private final long mostBytes;
  private final Place top = new Place(null, "");

  /** Takes what lies below unlisted names, and in comments. */
  private final Place ignored = new Place(null, null);

  private final Deque<Place> open = new ArrayDeque<>(List.of(top));
  private int entries;
  private long nodes;
  private long bytes;
  private boolean isCut;

  /** It stops after so many nodes, or bytes of values. */
  public NameOutline(long mostNodes, long mostBytes) {
    this.mostNodes = mostNodes;
    this.mostBytes = mostBytes;
  }

  /** How many nodes it has taken in. */
  public long nodes() {
    return nodes;
  }

  /** Each is followed by those below it, in the order of their first nodes. */
  public List<Entry> entries() {
    List<Entry> all = new ArrayList<>();
    listBelow(top, all);
    return all;
  }

  private static void listBelow(Place parent, List<Entry> all) {
    for (Place it : parent.children.values()) {
      int repeats = it.repeated == null ? -1 : it.repeated.level;
      all.add(new Entry(it.level, it.name, it.count, it.types, it.sample, repeats));
      listBelow(it, all);
    }
  }

  @Override
  public void open(Label label) {
    if (takesNode()) {
      open.push(
          switch (label.kind()) {
            case ELEMENT -> count(label.name(), label.type());
            case DOCUMENT, TEXT -> open.element();
            default -> ignored;
          });
    }
  }

  @Override
  public void attribute(String name, Slice value) {
    if (takesNode()) {
      sample(count("@" + name, JsonType.NONE), value);
    }
  }

  @Override
  public void content(Slice part) {
    isCut |= bytes >= mostBytes;
    if (!isCut) {
      sample(open.element(), part);
    }
  }

  @Override
  public void close(Label label) {
    if (!isCut) {
      open.pop();
    }
  }

  @Override
  public boolean isDone() {
    return isCut;
  }

  private boolean takesNode() {
    isCut |= nodes >= mostNodes || bytes >= mostBytes;
    nodes += isCut ? 0 : 1;
    return !isCut;
  }

  private Place count(String name, JsonType type) {
    Place parent = Objects.requireNonNullElse(open.element().repeated, open.element());
    if (parent.name == null) {
      return ignored;
    }
    Place place = parent.children.get(name);
    if (place == null) {
      boolean fits =
          entries < MOST_ENTRIES
              && parent.children.size() < MOST_CHILDREN
              && parent.level < MOST_LEVELS
              && name.length() <= LONGEST_NAME;
      entries += fits ? 1 : 0;
      place = parent.children.computeIfAbsent(fits ? name : null, it -> new Place(parent, it));
    }
    place.count++;
    if (type != JsonType.NONE) {
      place.types.add(type);
    }
    return place;
  }

  private void sample(Place place, Slice value) {
    bytes += value.end() - value.start();
    if (place.sample.isEmpty() && !isBlank(value)) {
      int[] all = value.toString().strip().codePoints().limit(SAMPLE_CODE_POINTS + 1).toArray();
      place.sample =
          new String(all, 0, Math.min(all.length, SAMPLE_CODE_POINTS))
              + (all.length > SAMPLE_CODE_POINTS ? "…" : "");
    }
  }

  private static boolean isBlank(Slice text) {
    int at = text.start();
    while (at < text.end() && (text.bytes()[at] & 0xff) <= ' ') {
      at++;
    }
    return at == text.end();
  }
}
