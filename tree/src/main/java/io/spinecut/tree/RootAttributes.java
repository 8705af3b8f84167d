package io.spinecut.tree;

import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Checks the attributes of a source's root, which an append or a join of sources leaves out. */
public final class RootAttributes {
  /** XML applies these to an element's descendants too. */
  private static final List<String> INHERITED = List.of("xml:lang", "xml:base", "xml:space");

  private RootAttributes() {}

  /** Throws if the root's children would lose one that they inherit, or get another value. */
  public static void requireInherited(
      Map<String, String> ofRoot, UnaryOperator<String> inNewPlace) {
    for (String name : INHERITED) {
      if (ofRoot.get(name) instanceof String value
          && !plain(name, value).equals(plain(name, inNewPlace.apply(name)))) {
        throw SpinecutException.invalid(
            "DIFFERENT_ROOTS",
            "the source's root is left out, so its children would lose its %s: put that on them instead"
                .formatted(name));
      }
    }
  }

  /** Throws unless each of the others is among those that are kept, with the same value. */
  public static void requireKept(Map<String, String> ofRoot, Map<String, String> kept) {
    ofRoot.forEach((name, value) -> {
      if (!INHERITED.contains(name) && !value.equals(kept.get(name))) {
        throw SpinecutException.invalid(
            "DIFFERENT_ROOTS",
            ("the source's root is left out, so its attribute '%.60s' would be lost: put that on its"
                    + " children, or give --drop-root-attributes")
                .formatted(name));
      }
    });
  }

  /** The empty string stands for none. */
  private static String plain(String name, String value) {
    return name.equals("xml:space") && value.equals("default") ? "" : value;
  }
}
