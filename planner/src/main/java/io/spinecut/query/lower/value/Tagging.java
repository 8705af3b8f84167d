package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.tree.JsonType;
import java.util.List;

/**
 * Lets a JSON value travel as one string, with its spelling and its type. Where it may have several
 * types, the string starts with a digit that tells which. Other atoms travel as they are.
 *
 * @param model a value with every type that those to be carried may have
 */
record Tagging(Atom model) {
  Tagging {
    model = model.here();
  }

  /** Whether a value that is made a key comes back as it was. */
  boolean keysAreFaithful() {
    return !(model instanceof Textual text)
        || (text.types().possible().size() == 1
            && text.types().mayBe(JsonType.NONE, JsonType.STRING, JsonType.BOOLEAN));
  }

  private boolean isMixed() {
    return model instanceof Textual text && text.types().possible().size() > 1;
  }

  Atom tagged(Context context, Atom atom) {
    if (!(atom.here() instanceof Textual value)) {
      return atom;
    }
    Text text = value.text();
    if (isMixed()) {
      Text tags = Text.of("");
      for (JsonType type : value.types().possible()) {
        tags = Text.choose(value.types().is(type), Text.of(tag(type)), tags);
      }
      text = DerivedTexts.join(context, List.of(Textual.of(tags), value), Text.of(""));
    }
    return new Textual(text, value.present(), value.untyped());
  }

  /** What {@link #tagged} values look like. */
  Atom taggedModel() {
    return model instanceof Textual text
        ? new Textual(text.text(), text.present(), text.untyped())
        : model;
  }

  Atom untagged(Atom carried) {
    if (!(model instanceof Textual like) || !(carried instanceof Textual value)) {
      return carried;
    }
    var whole = value.text().column().operator();
    var rest =
        Strings.map(
            "drop the type",
            whole,
            text -> text.set(text.bytes(), Math.min(text.start() + 1, text.end()), text.end()));
    return new Textual(
        isMixed() ? value.text().derived(rest) : value.text(),
        value.present(),
        like.untyped(),
        JsonTypes.of(
                like.types().possible(),
                type -> Mask.of(Strings.startsWith(whole, Strings.constant(tag(type)))))
            .having(like.types().strings())
            .from(like.types().origins().gathered()));
  }

  private static String tag(JsonType type) {
    return Integer.toString(type.ordinal());
  }
}
