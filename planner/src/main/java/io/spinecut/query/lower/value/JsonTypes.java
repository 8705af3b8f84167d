package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.StringForms;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The JSON type of a value on every row. Like its text, it is arbitrary where the value isn't
 * present. Where the census shows one type only, every question has a constant answer, and costs
 * nothing.
 *
 * @param masks the rows of each type that may occur
 */
record JsonTypes(Map<JsonType, Mask> masks, StringFacts strings, Origins origins) {
  /** Of a value that doesn't come from JSON. */
  static final JsonTypes NONE = only(JsonType.NONE);

  private static final Set<JsonType> WITH_TEXT =
      Set.of(JsonType.NONE, JsonType.STRING, JsonType.NUMBER, JsonType.BOOLEAN);

  private static final Labels NEVER_JSON =
      Labels.ATTRIBUTES
          .or(Labels.of(NodeKind.COMMENT))
          .or(Labels.of(NodeKind.PROCESSING_INSTRUCTION));

  static JsonTypes only(JsonType type) {
    return new JsonTypes(Map.of(type, Mask.ALL), StringFacts.ANY, Origins.NONE);
  }

  /** Values that have one of some types, given the rows of each. */
  static JsonTypes of(Set<JsonType> possible, Function<JsonType, Mask> rows) {
    if (possible.size() <= 1) {
      return possible.isEmpty() ? NONE : only(possible.iterator().next());
    }
    Map<JsonType, Mask> masks = new EnumMap<>(JsonType.class);
    EnumSet.copyOf(possible).forEach(type -> masks.put(type, rows.apply(type)));
    return new JsonTypes(Collections.unmodifiableMap(masks), StringFacts.ANY, Origins.NONE);
  }

  JsonTypes having(StringFacts known) {
    return new JsonTypes(masks, known, origins);
  }

  JsonTypes from(Origins known) {
    return new JsonTypes(masks, strings, known);
  }

  /** Those that its strings may have. */
  StringForms forms() {
    return strings.forms();
  }

  /** With one type in place of some others, on some rows. */
  JsonTypes turning(Mask rows, JsonType into, JsonType... from) {
    if (rows.isNone() || !mayBe(from)) {
      return this;
    }
    Set<JsonType> after = EnumSet.copyOf(possible());
    after.removeAll(rows.isAll() ? List.of(from) : List.of());
    after.add(into);
    return of(
            after,
            type ->
                type == into
                    ? is(into).or(is(from).and(rows))
                    : List.of(from).contains(type) ? is(type).and(rows.not()) : is(type))
        .having(strings);
  }

  /**
   * The types of the rows with some labels. Text has the type of its element, and the document that
   * of its root.
   */
  static JsonTypes ofRows(Labels labels, Profile profile) {
    Labels elements = labels.and(Labels.ELEMENTS);
    Labels text = labels.and(Labels.of(NodeKind.TEXT));
    Labels document = labels.and(Labels.DOCUMENT);
    Set<JsonType> ofRoot = possible(Labels.named(NodeKind.ELEMENT, "json"), profile);
    ofRoot.remove(JsonType.NONE);
    if (ofRoot.isEmpty()) {
      return NONE;
    }
    Set<JsonType> all = possible(elements, profile);
    if (!text.isEmpty()) {
      possible(Labels.ELEMENTS, profile).stream().filter(WITH_TEXT::contains).forEach(all::add);
    }
    if (!document.isEmpty()) {
      all.addAll(ofRoot);
    }
    // XML may be read beside JSON.
    Labels untyped = labels.and(NEVER_JSON);
    if (profile.documents().entries().size() > 1
        && !untyped.or(document).isEmpty()
        && profile.mayHaveType(Labels.ELEMENTS.toTest(), JsonType.NONE)) {
      all.add(JsonType.NONE);
    }
    JsonTypes stored =
        of(
                all,
                type -> {
                  Mask any = labelled(null, type);
                  Mask own = elements.isEmpty() ? Mask.NONE : labelled(elements.exactName(), type);
                  own = type == JsonType.NONE ? own.or(Mask.of(untyped)) : own;
                  return own.or(Mask.of(text).and(any.scan(Axis.PARENT)))
                      .or(Mask.of(document).and(any.scan(Axis.CHILD)));
                })
            .having(StringFacts.of(profile.stringForms(labels.toTest())));
    return UnquotedCells.read(stored, labels, profile);
  }

  private static Set<JsonType> possible(Labels labels, Profile profile) {
    Set<JsonType> types = EnumSet.allOf(JsonType.class);
    LabelTest test = labels.toTest();
    types.removeIf(type -> labels.isEmpty() || !profile.mayHaveType(test, type));
    return types;
  }

  static Mask labelled(@Nullable String name, JsonType type) {
    return Mask.of(
        Nodes.labelled(new LabelTest(Set.of(NodeKind.ELEMENT), name, null).ofTypes(type)));
  }

  /** One value's types on the rows of a mask, and another's elsewhere. */
  static JsonTypes choose(Mask condition, JsonTypes chosen, JsonTypes others) {
    Set<JsonType> both = EnumSet.copyOf(chosen.possible());
    both.addAll(others.possible());
    return of(both, type -> condition.and(chosen.is(type)).or(condition.not().and(others.is(type))))
        .having(chosen.strings.or(others.strings))
        .from(Origins.choose(condition, chosen.origins, others.origins));
  }

  /** The types of the values that have one of some. With no such value, they stay as they are. */
  JsonTypes among(List<JsonType> kept) {
    Set<JsonType> left = EnumSet.copyOf(possible());
    left.retainAll(kept);
    return left.isEmpty() ? this : of(left, this::is).having(strings);
  }

  Set<JsonType> possible() {
    return masks.keySet();
  }

  boolean mayBe(JsonType... types) {
    return Arrays.stream(types).anyMatch(masks::containsKey);
  }

  /** The rows whose value has one of these types. */
  Mask is(JsonType... types) {
    return List.of(types).containsAll(possible())
        ? Mask.ALL
        : Arrays.stream(types)
            .map(type -> masks.getOrDefault(type, Mask.NONE))
            .reduce(Mask.NONE, Mask::or);
  }

  boolean isConstant() {
    return masks.values().stream().allMatch(Mask::isConstant) && origins.isConstant();
  }

  /** The types on the target of a route that has at most one. */
  JsonTypes via(Route route) {
    return route.moves().isEmpty() || isConstant()
        ? this
        : of(possible(), type -> route.backward(Gathers.ANY, is(type)))
            .having(strings)
            .from(origins.via(route));
  }
}
