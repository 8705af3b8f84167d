package io.spinecut.query.lower.value;

import static io.spinecut.tree.JsonType.BOOLEAN;
import static io.spinecut.tree.JsonType.NUMBER;
import static io.spinecut.tree.JsonType.STRING;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.operator.scalar.InDocuments;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.StringKind;
import io.spinecut.tree.UnquotedStrings;
import java.util.Set;

/** Gives {@link UnquotedStrings} their type, after which they are strings like any other. */
public final class UnquotedCells {
  private static final StringForms OF_SCALARS =
      StringForms.NONE
          .with(StringKind.formOf(Slice.of("-1")))
          .with(StringKind.formOf(Slice.of("false")));

  private UnquotedCells() {}

  /** Those that the rows in hand may be. */
  static UnquotedStrings on(Context context) {
    Labels labels = context.wanted().labels().and(Labels.ELEMENTS);
    return UnquotedStrings.among(profile(context), labels.toTest());
  }

  /** Those that their subtrees may have. */
  public static UnquotedStrings below(Context context) {
    return UnquotedStrings.in(profile(context));
  }

  /** The rows in hand that are such strings. */
  public static Mask rows(Context context) {
    return cells(on(context));
  }

  private static Profile profile(Context context) {
    return context.wanted().narrow(context.compilation().profile());
  }

  /** Whether all that has these labels and is stored as a number or a Boolean is a string. */
  public static boolean cover(Labels labels, Profile profile) {
    UnquotedStrings unquoted = UnquotedStrings.among(profile, labels.toTest());
    return !labels.isEmpty()
        && labels.alternatives().stream()
            .allMatch(it -> it.exactName() instanceof String name && unquoted.allHave(name));
  }

  /** The types of the rows with some labels, given those that they are stored with. */
  static JsonTypes read(JsonTypes stored, Labels labels, Profile profile) {
    Labels text = labels.and(Labels.of(NodeKind.TEXT));
    UnquotedStrings unquoted =
        UnquotedStrings.among(profile, (text.isEmpty() ? labels : Labels.ELEMENTS).toTest());
    if (unquoted.isEmpty()) {
      return stored;
    }
    Mask rows = cover(labels, profile) ? Mask.ALL : cells(unquoted);
    if (!text.isEmpty()) {
      rows = rows.or(Mask.of(text).and(rows.scan(Axis.PARENT)));
    }
    return stored
        .turning(rows, STRING, NUMBER, BOOLEAN)
        .having(StringFacts.of(stored.forms().or(OF_SCALARS)));
  }

  private static Mask cells(UnquotedStrings unquoted) {
    Mask cells = Mask.NONE;
    for (UnquotedStrings.Group group : unquoted.groups()) {
      if (!group.names().isEmpty()) {
        var test = new LabelTest(Set.of(NodeKind.ELEMENT), null, group).ofTypes(NUMBER, BOOLEAN);
        Mask within =
            unquoted.groups().size() == 1 ? Mask.ALL : Mask.of(new InDocuments(group.documents()));
        cells = cells.or(Mask.of(Nodes.labelled(test)).and(within).sealed());
      }
    }
    return cells;
  }
}
