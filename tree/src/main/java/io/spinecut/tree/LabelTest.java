package io.spinecut.tree;

import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A test on labels: one of the kinds, the exact name if one is given, and the refinement if one is
 * given. The name stands apart so that a dictionary can look it up without visiting every label.
 */
public record LabelTest(
    Set<NodeKind> kinds, @Nullable String name, @Nullable Predicate<Label> refinement) {

  public static LabelTest of(NodeKind... kinds) {
    return new LabelTest(Set.of(kinds), null, null);
  }

  public static LabelTest named(NodeKind kind, String name) {
    return new LabelTest(Set.of(kind), name, null);
  }

  public boolean matches(Label label) {
    return kinds.contains(label.kind())
        && (name == null || name.equals(label.name()))
        && (refinement == null || refinement.test(label));
  }
}
