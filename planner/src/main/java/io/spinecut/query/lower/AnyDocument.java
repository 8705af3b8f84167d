package io.spinecut.query.lower;

import io.spinecut.tree.DocumentList;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.UnquotedStrings;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;

/** The profile of any document whose elements have only these types, and some unquoted strings. */
public record AnyDocument(
    Set<JsonType> types, DocumentList documents, Function<LabelTest, UnquotedStrings> unquoted)
    implements Profile {
  public static final Profile AT_ALL =
      new AnyDocument(
          EnumSet.allOf(JsonType.class), DocumentList.UNNAMED, _ -> UnquotedStrings.NONE);

  /** It knows only whether a document is XML, and which of its strings are stored unquoted. */
  public static Profile like(Profile profile) {
    EnumSet<JsonType> xml = EnumSet.of(JsonType.NONE);
    Set<JsonType> types = EnumSet.noneOf(JsonType.class);
    for (int at = 0; at < profile.documents().entries().size(); at++) {
      BitSet one = new BitSet();
      one.set(at);
      boolean isXml =
          profile.within(one).mayHaveType(LabelTest.of(NodeKind.ELEMENT), JsonType.NONE);
      types.addAll(isXml ? xml : EnumSet.complementOf(xml));
    }
    return new AnyDocument(types, profile.documents(), profile::unquoted);
  }

  @Override
  public UnquotedStrings unquoted(LabelTest test) {
    return unquoted.apply(test);
  }

  @Override
  public boolean mayOccur(LabelTest test) {
    return true;
  }

  @Override
  public boolean mayHaveChildRows(LabelTest test) {
    return true;
  }

  @Override
  public boolean mayBeNonNumeric(LabelTest test) {
    return true;
  }

  @Override
  public boolean mayHaveType(LabelTest test, JsonType type) {
    return types.contains(type);
  }
}
