package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.JsonType;
import java.util.List;

/**
 * Lets a JSON value travel as one string, with its spelling and its type. Where it may have several
 * types, the string starts with a digit that tells which. One before that tells whether {@code
 * string} gave it, if that varies. Other atoms travel as they are.
 *
 * @param model a value with every type that those to be carried may have
 */
record Tagging(Atom model, boolean hasMixedOrigins) {
  /** It sorts first, so that of two equal strings the one that doesn't ask for text is kept. */
  private static final String OF_OTHERS = "0";

  private static final String OF_STRING = "1";

  Tagging {
    model = model.here();
  }

  Tagging(Atom model) {
    this(model, Origins.areMixed(model));
  }

  /** For any item of an atomized sequence of one type. */
  static Tagging ofAll(Context context, Value atoms) {
    return new Tagging(Keys.model(context, atoms), Origins.areMixed(atoms));
  }

  /** Whether a value that is made a key comes back as it was. */
  boolean keysAreFaithful() {
    return !(model instanceof Textual text)
        || (!hasMixedOrigins
            && text.types().possible().size() == 1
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
    if (hasMixedOrigins) {
      Text origin =
          Text.choose(value.types().origins().ofString(), Text.of(OF_STRING), Text.of(OF_OTHERS));
      text =
          DerivedTexts.join(
              context,
              List.of(Textual.of(origin), Textual.of(text).where(value.present())),
              Text.of(""));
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
    var typed = hasMixedOrigins ? withoutTag(whole) : whole;
    Origins origins = like.types().origins().gathered();
    return new Textual(
        isMixed()
            ? value.text().derived(withoutTag(typed))
            : hasMixedOrigins ? value.text().derived(typed) : value.text(),
        value.present(),
        like.untyped(),
        JsonTypes.of(like.types().possible(), type -> startsWith(typed, tag(type)))
            .having(like.types().strings())
            .from(
                hasMixedOrigins
                    ? new Origins(startsWith(whole, OF_STRING), origins.ofMatch(), false)
                    : origins));
  }

  private static Operator<Texts> withoutTag(Operator<Texts> tagged) {
    return Strings.map(
        "drop the type",
        tagged,
        text -> text.set(text.bytes(), Math.min(text.start() + 1, text.end()), text.end()));
  }

  private static Mask startsWith(Operator<Texts> tagged, String tag) {
    return Mask.of(Strings.startsWith(tagged, Strings.constant(tag)));
  }

  private static String tag(JsonType type) {
    return Integer.toString(type.ordinal());
  }
}
