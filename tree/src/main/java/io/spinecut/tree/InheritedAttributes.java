package io.spinecut.tree;

import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The attributes that XML applies to an element's descendants too. */
public final class InheritedAttributes {
  public static final List<String> NAMES = List.of("xml:lang", "xml:base", "xml:space");

  private InheritedAttributes() {}

  /** Throws if the children of a root that is left out would lose one, or get another value. */
  public static void requireKept(Map<String, String> ofRoot, UnaryOperator<String> inNewPlace) {
    for (String name : NAMES) {
      if (ofRoot.get(name) instanceof String value
          && !plain(name, value).equals(plain(name, inNewPlace.apply(name)))) {
        throw SpinecutException.invalid(
            "DIFFERENT_ROOTS",
            "the source's root is left out, so its children would lose its %s: put that on them instead"
                .formatted(name));
      }
    }
  }

  /** The empty string stands for none. */
  private static String plain(String name, String value) {
    return name.equals("xml:space") && value.equals("default") ? "" : value;
  }
}
