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

/**
 * The columns whose cells came without a type, and what each holds. A cell is stored as what it
 * spells, since a later file or append may be the first to show that its column holds {@link
 * Codes}.
 */
public record CsvColumns(Map<String, Content> byName) {
  public static final CsvColumns NONE = new CsvColumns(Map.of());

  /**
   * What a column's cells are.
   *
   * @param hasText whether one is neither a number, a Boolean nor a word for a missing value
   * @param hasNumbers whether one is stored as a number or a Boolean
   */
  public record Content(boolean hasText, boolean hasNumbers) {
    public Content or(Content other) {
      return new Content(hasText || other.hasText, hasNumbers || other.hasNumbers);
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
    if (other.isEmpty()) {
      return this;
    }
    Map<String, Content> both = new HashMap<>(byName);
    other.byName.forEach((name, content) -> both.merge(name, content, Content::or));
    return new CsvColumns(both);
  }

  /**
   * Without the names under which a document has numbers from a format that has types.
   *
   * @param untyped that document's own columns
   */
  public CsvColumns withoutTypedIn(Profile document, CsvColumns untyped) {
    Map<String, Content> kept = new HashMap<>(byName);
    kept.keySet()
        .removeIf(name -> {
          LabelTest test = LabelTest.named(NodeKind.ELEMENT, name);
          return !untyped.byName.containsKey(name)
              && (document.mayHaveType(test, JsonType.NUMBER)
                  || document.mayHaveType(test, JsonType.BOOLEAN));
        });
    return new CsvColumns(kept);
  }

  /** The names of the columns of codes that have a stored label which passes the test. */
  public List<String> codes(LabelTest test) {
    Collection<String> names = test.name() == null ? byName.keySet() : List.of(test.name());
    return names.stream()
        .filter(name ->
            byName.get(name) instanceof Content content
                && content.hasText
                && (passes(test, name, JsonType.STRING)
                    || (content.hasNumbers && passes(test, name, JsonType.NUMBER))))
        .toList();
  }

  private static boolean passes(LabelTest test, String name, JsonType type) {
    return test.matches(new Label(NodeKind.ELEMENT, name, type));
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
    Map<String, String> missing = new HashMap<>();
    names.stream().filter(it -> !own.contains(it)).forEach(it -> missing.put(folded(it), it));
    for (String name : heading) {
      if (!known.contains(name) && missing.get(folded(name)) instanceof String usual) {
        return Optional.of(
            "the heading has '%s' for %s column '%s'; spell them alike"
                .formatted(name, owner, usual));
      }
    }
    boolean isRow =
        own.size() == known.size()
            && Collections.disjoint(own, known)
            && (own.size() > 1 || own.stream().anyMatch(it -> it.matches("-?[0-9.]+")));
    return isRow
        ? Optional.of("it has none of " + owner + " column names; each file needs a heading")
        : Optional.empty();
  }

  private static String folded(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC).strip().toLowerCase(Locale.ROOT);
  }

  public void write(ByteWriter out) {
    out.writeVarint(byName.size());
    byName.forEach((name, content) -> {
      out.writeString(name);
      out.writeBoolean(content.hasText);
      out.writeBoolean(content.hasNumbers);
    });
  }

  public static CsvColumns read(ByteReader in) {
    Map<String, Content> columns = new HashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      columns.put(in.readString(), new Content(in.readBoolean(), in.readBoolean()));
    }
    return new CsvColumns(columns);
  }
}
