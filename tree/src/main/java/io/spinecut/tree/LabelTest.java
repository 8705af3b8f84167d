package io.spinecut.tree;

import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A test on labels: one of the kinds, one of the JSON types, the exact name if one is given, and
 * the refinement if one is given. All but the refinement are data, in the form in which a tile
 * looks them up without visiting every label. Tests with equal parts are equal.
 */
public final class LabelTest {
  private static final Set<JsonType> ALL_TYPES = Set.copyOf(EnumSet.allOf(JsonType.class));

  private final Set<NodeKind> kinds;
  private final Set<JsonType> types;
  private final @Nullable String name;
  private final @Nullable Predicate<Label> refinement;
  private final long tags;
  private final byte @Nullable [] nameBytes;
  private final int nameHash;

  public LabelTest(
      Set<NodeKind> kinds, @Nullable String name, @Nullable Predicate<Label> refinement) {
    this(kinds, ALL_TYPES, name, refinement);
  }

  private LabelTest(
      Set<NodeKind> kinds,
      Set<JsonType> types,
      @Nullable String name,
      @Nullable Predicate<Label> refinement) {
    this.kinds = kinds;
    this.types = types;
    this.name = name;
    this.refinement = refinement;
    long passing = 0;
    for (NodeKind kind : kinds) {
      passing |= Tags.all(kind);
    }
    if (!passesEveryType()) {
      passing &= types.stream().mapToLong(Tags::all).sum();
    }
    tags = passing;
    nameBytes = name == null ? null : name.getBytes(StandardCharsets.UTF_8);
    nameHash = nameBytes == null ? 0 : hash(nameBytes, 0, nameBytes.length);
  }

  public static LabelTest of(NodeKind... kinds) {
    return new LabelTest(Set.of(kinds), null, null);
  }

  public static LabelTest named(NodeKind kind, String name) {
    return new LabelTest(Set.of(kind), name, null);
  }

  /** The same test with these JSON types in place of its own. */
  public LabelTest ofTypes(JsonType... wanted) {
    return new LabelTest(kinds, Set.of(wanted), name, refinement);
  }

  public Set<NodeKind> kinds() {
    return kinds;
  }

  public Set<JsonType> types() {
    return types;
  }

  public boolean passesEveryType() {
    return types.size() == ALL_TYPES.size();
  }

  public @Nullable String name() {
    return name;
  }

  public @Nullable Predicate<Label> refinement() {
    return refinement;
  }

  /** The set of {@link Tags} that pass. */
  public long tags() {
    return tags;
  }

  /** The name in UTF-8, which must not be changed. */
  public byte @Nullable [] nameBytes() {
    return nameBytes;
  }

  public int nameHash() {
    return nameHash;
  }

  /** The hash by which stored tiles find a name. Its high bits are the best mixed. */
  public static int hash(byte[] name, int start, int end) {
    int hash = 0;
    for (int at = start; at < end; at++) {
      hash = (hash + name[at]) * 0x9E3779B1;
    }
    return hash;
  }

  public boolean matches(Label label) {
    return (tags >>> Tags.of(label.kind(), label.type()) & 1) != 0
        && (name == null || name.equals(label.name()))
        && (refinement == null || refinement.test(label));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LabelTest test
        && tags == test.tags
        && Objects.equals(name, test.name)
        && Objects.equals(refinement, test.refinement);
  }

  @Override
  public int hashCode() {
    return Objects.hash(tags, name, refinement);
  }

  @Override
  public String toString() {
    return kinds
        + (passesEveryType() ? "" : " " + types)
        + (name == null ? "" : " " + name)
        + (refinement == null ? "" : " " + refinement);
  }
}
