package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.text.Normalizer;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The columns of a table, as its manifest lists them. An append's heading has to fit them. */
public record CsvColumns(Map<String, Content> byName) {
  public static final CsvColumns NONE = new CsvColumns(Map.of());

  /**
   * What a column's cells are.
   *
   * @param hasText only from 0.5.0: whether its numbers and Booleans are {@link UnquotedStrings}
   * @param hasNumbers whether one is stored as a number or a Boolean
   * @param hasSeconds whether it has durations from Parquet, which up to 0.4.0 kept their own unit
   */
  public record Content(boolean hasText, boolean hasNumbers, boolean hasSeconds) {
    public static final Content SECONDS = new Content(false, true, true);

    public Content(boolean hasText, boolean hasNumbers) {
      this(hasText, hasNumbers, false);
    }

    public Content or(Content other) {
      return new Content(
          hasText || other.hasText, hasNumbers || other.hasNumbers, hasSeconds || other.hasSeconds);
    }
  }

  public CsvColumns {
    byName = Collections.unmodifiableMap(new TreeMap<>(byName));
  }

  public boolean isEmpty() {
    return byName.isEmpty();
  }

  /** With those of more rows. */
  public CsvColumns plus(CsvColumns other) {
    if (other.byName.entrySet().stream().allMatch(it -> has(it.getKey(), it.getValue()))) {
      return this;
    }
    Map<String, Content> both = new HashMap<>(byName);
    other.byName.forEach((name, content) -> both.merge(name, content, Content::or));
    return new CsvColumns(both);
  }

  private boolean has(String name, Content content) {
    return byName.get(name) instanceof Content own && own.or(content).equals(own);
  }

  public CsvColumns without(Set<String> names) {
    Map<String, Content> kept = new HashMap<>(byName);
    kept.keySet().removeAll(names);
    return new CsvColumns(kept);
  }

  /** The names of the {@link UnquotedStrings} whose stored labels pass a test. */
  public List<String> unquoted(LabelTest test) {
    Collection<String> names = test.name() == null ? byName.keySet() : List.of(test.name());
    return names.stream()
        .filter(name ->
            isUnquoted(name) && test.matches(new Label(NodeKind.ELEMENT, name, JsonType.NUMBER)))
        .toList();
  }

  public boolean isUnquoted(String name) {
    return byName.get(name) instanceof Content content && content.hasText && content.hasNumbers;
  }

  /**
   * Why a heading can't be that of more rows for a table with some names, if it can't.
   *
   * @param owner whose names those are, as in "the document's"
   */
  public static Optional<String> misfit(
      Collection<String> heading, Collection<String> names, String owner) {
    Set<String> own = Set.copyOf(heading);
    Set<String> known = Set.copyOf(names);
    boolean isRow =
        own.size() == known.size()
            && Collections.disjoint(own, known)
            && (own.size() > 1 || own.stream().anyMatch(it -> it.matches("-?[0-9.]+")));
    return isRow
        ? Optional.of("it has none of " + owner + " column names; each file needs a heading")
        : respelling(heading, names, owner);
  }

  /** The same, only for a name that it spells in another way. */
  public static Optional<String> respelling(
      Collection<String> heading, Collection<String> names, String owner) {
    Set<String> own = Set.copyOf(heading);
    Set<String> known = Set.copyOf(names);
    Map<String, String> missing = new HashMap<>();
    names.stream().filter(it -> !own.contains(it)).forEach(it -> missing.put(folded(it), it));
    for (String name : heading) {
      if (!known.contains(name) && missing.get(folded(name)) instanceof String usual) {
        return Optional.of(
            "the heading has '%s' for %s column '%s'; spell them alike"
                .formatted(name, owner, usual));
      }
    }
    return Optional.empty();
  }

  private static String folded(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC).strip().toLowerCase(Locale.ROOT);
  }

  public void write(ByteWriter out) {
    out.writeVarint(byName.size());
    byName.forEach((name, content) -> {
      out.writeString(name);
      out.writeBoolean(content.hasText);
      out.writeVarint((content.hasNumbers ? 1 : 0) | (content.hasSeconds ? 2 : 0));
    });
  }

  public static CsvColumns read(ByteReader in) {
    Map<String, Content> columns = new HashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      String name = in.readString();
      boolean hasText = in.readBoolean();
      int numbers = in.readCount();
      columns.put(name, new Content(hasText, (numbers & 1) != 0, (numbers & 2) != 0));
    }
    return new CsvColumns(columns);
  }
}
