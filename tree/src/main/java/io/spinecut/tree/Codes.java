package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The CSV columns that also hold text, so that their {@code 10e2}, {@code 3.10} and {@code true}
 * are strings, though they are stored as numbers and Booleans.
 *
 * @param groups the documents that have the same such columns. An only group stands for all
 */
public record Codes(List<Group> groups) {
  public static final Codes NONE = new Codes(List.of());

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

  public Codes {
    groups = groups.stream().allMatch(it -> it.names.isEmpty()) ? List.of() : List.copyOf(groups);
  }

  /** Those of one document. The names are sorted. */
  public static Codes of(List<String> names) {
    return new Codes(List.of(new Group(List.of(0), names)));
  }

  /** Those among some labels that have cells which are stored as numbers or Booleans. */
  public static Codes storedAsNumbers(Profile profile, LabelTest labels) {
    return profile.codes(labels.ofTypes(JsonType.NUMBER, JsonType.BOOLEAN));
  }

  public static Codes storedAsNumbers(Profile profile) {
    return storedAsNumbers(profile, LabelTest.of(NodeKind.ELEMENT));
  }

  public boolean isEmpty() {
    return groups.isEmpty();
  }

  public boolean anyHas(String name) {
    return groups.stream().anyMatch(it -> it.has(name));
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

  public static Codes from(ByteReader in) {
    return new Codes(Stream.generate(() -> group(in)).limit(in.readCount()).toList());
  }

  private static Group group(ByteReader in) {
    return new Group(
        Stream.generate(in::readCount).limit(in.readCount()).toList(),
        Stream.generate(in::readString).limit(in.readCount()).toList());
  }
}
