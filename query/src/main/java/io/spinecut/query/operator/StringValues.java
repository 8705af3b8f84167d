package io.spinecut.query.operator;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.plan.Operator;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;

/** The string values of nodes, which for an element may span any number of pieces. */
public final class StringValues {
  private static final LabelTest TEXT_HOLDERS =
      LabelTest.of(NodeKind.ELEMENT, NodeKind.TEXT, NodeKind.TEXT_FRAGMENT);
  private static final LabelTest NOTE_HOLDERS = LabelTest.of(NodeKind.NOTE_FRAGMENT);
  private static final LabelTest NOTES =
      LabelTest.of(NodeKind.COMMENT, NodeKind.PROCESSING_INSTRUCTION);

  private StringValues() {}

  /**
   * The string value of the rows that pass the test and the guard; other rows hold anything. Parts
   * of a value that spans tiles are abridged, so it is only good for what the abridgement keeps. If
   * the profile says that these rows have no child rows, this is the stored column and costs no
   * pass.
   */
  public static Operator<Texts> of(
      LabelTest test, Operator<long[]> guard, Abridgement abridgement, Profile profile) {
    Operator<Texts> own = Nodes.ownValue(test);
    if (!profile.mayHaveChildRows(test)) {
      return own;
    }
    Operator<long[]> wanted = Logic.and(Nodes.labelled(test), Nodes.PARENTS, guard);
    Operator<Texts> joined = new Concatenation(TEXT_HOLDERS, wanted, abridgement);
    if (hasLongNotes(test, profile)) {
      Operator<long[]> notes = Nodes.labelled(NOTES);
      joined =
          Strings.choose(
              notes,
              new Concatenation(NOTE_HOLDERS, Logic.and(notes, wanted), abridgement),
              joined);
    }
    return Strings.choose(Nodes.PARENTS, joined, own);
  }

  /**
   * The length of the string value, of any size, valid on the rows that pass the test and guard.
   */
  public static Operator<Numbers> length(LabelTest test, Operator<long[]> guard, Profile profile) {
    Operator<long[]> rows = Logic.and(Nodes.labelled(test), guard);
    Operator<Numbers> own =
        Strings.length(Logic.and(rows, Logic.not(Nodes.PARENTS)), Nodes.ownValue(test));
    if (!profile.mayHaveChildRows(test)) {
      return own;
    }
    Operator<long[]> wanted = Logic.and(rows, Nodes.PARENTS);
    Operator<Numbers> below = lengthBelow(TEXT_HOLDERS, wanted);
    if (hasLongNotes(test, profile)) {
      below = Arithmetic.choose(Nodes.labelled(NOTES), lengthBelow(NOTE_HOLDERS, wanted), below);
    }
    return Arithmetic.choose(wanted, below, own);
  }

  private static Operator<Numbers> lengthBelow(LabelTest holders, Operator<long[]> wanted) {
    Operator<long[]> covered = Logic.and(Nodes.labelled(holders), Scans.any(Axis.ANCESTOR, wanted));
    return Scans.sum(Axis.DESCENDANT, Strings.length(covered, Nodes.ownValue(holders)));
  }

  private static boolean hasLongNotes(LabelTest test, Profile profile) {
    return test.kinds().stream().anyMatch(NOTES.kinds()::contains)
        && profile.mayHaveChildRows(NOTES);
  }
}
