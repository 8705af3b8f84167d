package io.spinecut.tree.splice;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a source goes into its base, and whether it fits there.
 *
 * @param target the element of the base that gets the children
 * @param root the source's, which is left out
 * @param lastText the target's last child, if that is a text
 * @param firstText the root's first child, if that is a text
 */
record Seam(Site target, Site root, @Nullable Site lastText, @Nullable Site firstText) {
  /** Throws unless the root's children mean the same below the target. */
  static void requireFit(Site target, Site root, Supplier<Site> rootOfBase) {
    JsonType wanted = target.label().type();
    JsonType given = root.label().type();
    if (wanted != JsonType.NONE && wanted != JsonType.ARRAY && wanted != JsonType.OBJECT) {
      throw SpinecutException.invalid(
          "BAD_TARGET",
          "only an array or an object can be appended to, and this is " + noun(wanted));
    }
    if (given != wanted) {
      throw SpinecutException.invalid(
          "DIFFERENT_ROOTS",
          "the source's root is %s, whose content can't be appended to %s: put it in %s"
              .formatted(noun(given), noun(wanted), noun(wanted)));
    }
    if (root.namespaces().isEmpty()) {
      return;
    }
    Map<String, String> declared = new HashMap<>(rootOfBase.get().namespaces());
    declared.putAll(target.namespaces());
    if (!declared.entrySet().containsAll(root.namespaces().entrySet())) {
      throw SpinecutException.invalid(
          "DIFFERENT_ROOTS",
          "the source's root is left out, and declares a namespace that neither the document's root"
              + " nor the target has: declare it on the root's children");
    }
  }

  private static String noun(JsonType type) {
    return switch (type) {
      case NONE -> "an XML element";
      case ARRAY -> "an array";
      case OBJECT -> "an object";
      default -> "a " + type.name().toLowerCase(Locale.ROOT);
    };
  }

  /** Corrects the sum of the base's and the source's counts. An only text is its parent's value. */
  void recount(Census census) {
    String last = lastText == null ? null : lastText.value();
    String first = firstText == null ? null : firstText.value();
    String joined = first;
    if (lastText != null && firstText != null) {
      joined = last == null || first == null ? null : last + first;
      census.recount(lastText.label(), -1);
      census.recountValue(lastText.label(), last, -1);
      census.recountValue(lastText.label(), first, -1);
      census.recountValue(lastText.label(), joined, 1);
    }
    boolean hadValue = target.hasOneLeaf() && last != null;
    if (hadValue && root.start() < root.close()) {
      census.recountValue(target.label(), last, -1);
    }
    if (root.hasOneLeaf() && (hadValue || target.start() == target.close())) {
      census.recountValue(target.label(), joined, 1);
    }
  }

  /** The base's numbers that {@link #recount} takes out. */
  Map<Survey.Name, Survey.Range> lostOfBase() {
    Map<Survey.Name, Survey.Range> lost = new HashMap<>();
    if (lastText != null && firstText != null) {
      addNumber(lastText.label(), lastText.value(), lost);
    }
    if (lastText != null && target.hasOneLeaf()) {
      addNumber(target.label(), lastText.value(), lost);
    }
    return lost;
  }

  /** The same for the source, with those of its wrapper. */
  Map<Survey.Name, Survey.Range> lostOfSource(Census wrapper) {
    Map<Survey.Name, Survey.Range> lost = AppendedRanges.of(wrapper.describe(List.of()));
    if (lastText != null && firstText != null) {
      addNumber(firstText.label(), firstText.value(), lost);
    }
    if (firstText != null && root.hasOneLeaf()) {
      addNumber(root.label(), firstText.value(), lost);
    }
    return lost;
  }

  private static void addNumber(
      Label label, @Nullable String value, Map<Survey.Name, Survey.Range> ranges) {
    if (value != null && Numeral.parse(value) instanceof BigDecimal number) {
      ranges.merge(Survey.Name.of(label), new Survey.Range(number, number), Survey.Range::or);
    }
  }

  /** Takes the root's own value out of the source's counts. */
  void recountSource(Census census) {
    if (root.hasOneLeaf() && firstText != null) {
      census.recountValue(root.label(), firstText.value(), -1);
    }
  }
}
