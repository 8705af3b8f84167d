package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The names whose values are strings, though some are stored as numbers or Booleans. Release 0.5.0
 * stored {@code 10e2}, {@code 3.10} and {@code true} so in a table's column that also has text, and
 * listed those columns in the manifest. Readers give them the type that they have in an export.
 *
 * @param groups the documents that have the same such columns. An only group stands for all
 */
public record UnquotedStrings(List<Group> groups) {
  public static final UnquotedStrings NONE = new UnquotedStrings(List.of());

  /** Some of a query's documents by their indexes, and the sorted names of their columns. */
  public record Group(List<Integer> documents, List<String> names) implements Predicate<Label> {
    public boolean has(String name) {
      return Collections.binarySearch(names, name) >= 0;
    }

    @Override
    public boolean test(Label label) {
      return has(label.name());
    }
  }

  public UnquotedStrings {
    groups = groups.stream().allMatch(it -> it.names.isEmpty()) ? List.of() : List.copyOf(groups);
  }

  /** Those of one document. The names are sorted. */
  public static UnquotedStrings of(List<String> names) {
    return new UnquotedStrings(List.of(new Group(List.of(0), names)));
  }

  /** Those among some labels. */
  public static UnquotedStrings among(Profile profile, LabelTest labels) {
    return profile.unquoted(labels.ofTypes(JsonType.NUMBER, JsonType.BOOLEAN));
  }

  public static UnquotedStrings in(Profile profile) {
    return among(profile, LabelTest.of(NodeKind.ELEMENT));
  }

  public boolean isEmpty() {
    return groups.isEmpty();
  }

  public boolean allHave(String name) {
    return !isEmpty() && groups.stream().allMatch(it -> it.has(name));
  }

  /** A stored label as its readers see it. */
  public Label read(IntSupplier document, Label stored) {
    if (stored.type() == JsonType.NUMBER || stored.type() == JsonType.BOOLEAN) {
      for (Group group : groups) {
        if ((groups.size() == 1 || group.documents.contains(document.getAsInt()))
            && group.test(stored)) {
          return new Label(stored.kind(), stored.name(), JsonType.STRING);
        }
      }
    }
    return stored;
  }

  /** The same in a document that is read alone. */
  public Label read(Label stored) {
    return read(() -> 0, stored);
  }

  public void write(ByteWriter out) {
    out.writeVarint(groups.size());
    for (Group group : groups) {
      out.writeVarint(group.documents.size());
      group.documents.forEach(out::writeVarint);
      out.writeVarint(group.names.size());
      group.names.forEach(out::writeString);
    }
  }

  public static UnquotedStrings from(ByteReader in) {
    return new UnquotedStrings(Stream.generate(() -> group(in)).limit(in.readCount()).toList());
  }

  private static Group group(ByteReader in) {
    return new Group(
        Stream.generate(in::readCount).limit(in.readCount()).toList(),
        Stream.generate(in::readString).limit(in.readCount()).toList());
  }
}
