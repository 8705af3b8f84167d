package io.spinecut.query.operator.text;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Scans;
import io.spinecut.query.operator.scan.Totals;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.query.regex.Regex;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The string values of nodes, which for an element may span any number of pieces. */
public final class StringValues {
  /** How often, on average, a character may be read for the whole values of elements above it. */
  public static final int MAX_READS = 16;

  /** What doesn't count toward that: so much in all, and so much for each element. */
  private static final int FREE_CHARACTERS = 256_000_000;

  private static final int FREE_CHARACTERS_EACH = 64;

  static final LabelTest TEXT_HOLDERS =
      LabelTest.of(NodeKind.ELEMENT, NodeKind.TEXT, NodeKind.TEXT_FRAGMENT);
  private static final LabelTest NOTE_HOLDERS = LabelTest.of(NodeKind.NOTE_FRAGMENT);
  private static final LabelTest NOTES =
      LabelTest.of(NodeKind.COMMENT, NodeKind.PROCESSING_INSTRUCTION);

  /** All rows but the folded nodes, and so other rows in another view. */
  public static final Operator<long[]> STORED_ROWS =
      new Operator<>(Operator.Scope.DOCUMENT, "stored", List.of(), List.of()) {
        @Override
        public long[] evaluate(Frame frame) {
          return frame.owner() == null ? frame.real() : frame.scratch().none();
        }

        @Override
        public Support support() {
          return Support.STORED_ROWS;
        }
      };

  private StringValues() {}

  /**
   * A function that may as well be applied to each stored value as to their joined text. The name
   * tells functions apart.
   */
  public record Change(String name, @Nullable TextChange body) {
    public static final Change NONE = new Change("", null);

    public Operator<Texts> apply(Operator<Texts> text) {
      return body == null ? text : Strings.map(name, text, body);
    }

    Texts apply(Texts texts) {
      return body == null ? texts : texts.map(body);
    }

    Slice apply(Slice text) {
      if (body != null) {
        body.apply(text);
      }
      return text;
    }
  }

  /**
   * A use of the string value of the rows that pass the test and the guard; other rows hold
   * anything. If the profile says that these rows have no child rows, it reads the stored column
   * and costs no pass.
   */
  public static <R> R use(LabelTest test, Operator<long[]> guard, TextUse<R> use, Profile profile) {
    return use(test, guard, Change.NONE, use, profile);
  }

  /** The same, as if each stored value had first gone through a function. */
  public static <R> R use(
      LabelTest test, Operator<long[]> guard, Change change, TextUse<R> use, Profile profile) {
    return new Gathering(test, guard, change, Nesting.of(test, profile), (_, _) -> Logic.TRUE)
        .use(use);
  }

  /**
   * For a few of those rows, so many bytes of their values. It takes another pass, to find the
   * tiles that have those bytes, and reads no others: on a deep document most of them lie below any
   * given row.
   */
  public static Function<Operator<long[]>, Operator<Texts>> starts(
      LabelTest test, Operator<long[]> guard, int bytes, Profile profile) {
    // A worker replays the profile's answers in order, so they have to be asked for now.
    Nesting nesting = Nesting.of(test, profile);
    // No own value is empty, so as many values as bytes are enough.
    return few ->
        new Gathering(
                test,
                Logic.and(few, guard),
                Change.NONE,
                nesting,
                (wanted, valued) -> Scans.shortlyAfter(wanted, valued, bytes))
            .use(TextUse.head(bytes));
  }

  /** Of those rows, the ones whose string value, of any length, has a match. */
  public static Operator<long[]> matching(
      LabelTest test, Operator<long[]> guard, Change change, Regex regex, Profile profile) {
    return new Gathering(test, guard, change, Nesting.of(test, profile), (_, _) -> Logic.TRUE)
        .of(
            own -> Strings.test("matches " + regex, own, regex),
            source -> new PatternScan(source, regex),
            (rows, chosen, others) ->
                Logic.or(Logic.and(rows, chosen), Logic.and(Logic.not(rows), others)));
  }

  /** Takes one column on the rows of a mask, and another elsewhere. */
  private interface Choice<C> {
    Operator<C> of(Operator<long[]> rows, Operator<C> chosen, Operator<C> others);
  }

  /** What the profile says of the rows that pass a test. */
  private record Nesting(boolean hasChildRows, boolean hasLongNotes) {
    static Nesting of(LabelTest test, Profile profile) {
      return new Nesting(
          profile.mayHaveChildRows(test),
          test.kinds().stream().anyMatch(NOTES.kinds()::contains)
              && profile.mayHaveChildRows(NOTES));
    }
  }

  /** The last component gives the rows worth reading, from the wanted and the valued ones. */
  private record Gathering(
      LabelTest test,
      Operator<long[]> guard,
      Change change,
      Nesting nesting,
      BinaryOperator<Operator<long[]>> worthReading) {
    <R> R use(TextUse<R> use) {
      return use.of(
          of(own -> own, source -> new Concatenation(source, use.abridgement()), Strings::choose));
    }

    <C> Operator<C> of(
        Function<Operator<Texts>, Operator<C>> ofLeaves,
        Function<TextScan.Source, Operator<C>> ofParents,
        Choice<C> choice) {
      Operator<C> own = ofLeaves.apply(change.apply(Nodes.ownValue(test)));
      if (!nesting.hasChildRows) {
        return own;
      }
      Operator<long[]> wanted = wantedParents(test, guard);
      Operator<C> below = ofParents.apply(source(TEXT_HOLDERS, wanted));
      if (nesting.hasLongNotes) {
        Operator<long[]> notes = Nodes.labelled(NOTES);
        below =
            choice.of(
                notes, ofParents.apply(source(NOTE_HOLDERS, Logic.and(notes, wanted))), below);
      }
      return choice.of(Nodes.parents(test), below, own);
    }

    private TextScan.Source source(LabelTest holders, Operator<long[]> wanted) {
      Operator<Texts> stored = Nodes.ownValue(holders);
      Operator<long[]> covered = Scans.any(Axis.ANCESTOR, wanted);
      Operator<long[]> valued = Logic.and(Nodes.labelled(holders), Nodes.present(stored));
      Operator<long[]> worthwhile = worthReading.apply(wanted, Logic.and(covered, valued));

      return new TextScan.Source(
          Logic.and(worthwhile, valued),
          change.apply(stored),
          change,
          wanted,
          covered,
          worthwhile == Logic.TRUE && holders == TEXT_HOLDERS);
    }
  }

  private static Operator<long[]> wantedParents(LabelTest test, Operator<long[]> guard) {
    return Logic.and(Nodes.parents(test), guard);
  }

  /** False if no rows can be {@link #overlapping}. The document and a long text have rows too. */
  public static boolean mayOverlap(Profile profile) {
    return profile.mayBeDeeperThan(MAX_READS - 2);
  }

  /**
   * The rows with child rows, if their string values overlap too much to read each whole, and
   * otherwise none. The limit is on totals over the document, so it doesn't depend on the cut.
   */
  public static Operator<long[]> overlapping(LabelTest test, Operator<long[]> guard) {
    Operator<long[]> wanted = wantedParents(test, guard);
    Operator<Numbers> above = Scans.count(Axis.ANCESTOR, wanted);
    Operator<Numbers> excess =
        Arithmetic.subtract(above, Arithmetic.constant(BigDecimal.valueOf(MAX_READS)));
    Operator<Numbers> characters =
        Totals.sum(Arithmetic.multiply(coveredLengths(TEXT_HOLDERS, wanted), excess));
    Operator<Numbers> allowed =
        Arithmetic.add(
            Arithmetic.multiply(
                Totals.count(wanted),
                Arithmetic.constant(BigDecimal.valueOf(FREE_CHARACTERS_EACH))),
            Arithmetic.constant(BigDecimal.valueOf(FREE_CHARACTERS)));
    return Logic.and(
        Arithmetic.compare(characters, Relation.GREATER, allowed), Nodes.parents(test));
  }

  /**
   * The length of the string value, of any size, valid on the rows that pass the test and guard.
   */
  public static Operator<Numbers> length(LabelTest test, Operator<long[]> guard, Profile profile) {
    Operator<long[]> rows = Logic.and(Nodes.labelled(test), guard);
    Operator<Numbers> own =
        Strings.length(Logic.and(rows, Logic.not(Nodes.parents(test))), Nodes.ownValue(test));
    Nesting nesting = Nesting.of(test, profile);
    if (!nesting.hasChildRows) {
      return own;
    }
    Operator<long[]> wanted = Logic.and(rows, Nodes.parents(test));
    Operator<Numbers> below = lengthBelow(TEXT_HOLDERS, wanted);
    if (nesting.hasLongNotes) {
      below = Arithmetic.choose(Nodes.labelled(NOTES), lengthBelow(NOTE_HOLDERS, wanted), below);
    }
    return Arithmetic.choose(wanted, below, own);
  }

  private static Operator<Numbers> lengthBelow(LabelTest holders, Operator<long[]> wanted) {
    return Scans.sum(Axis.DESCENDANT, coveredLengths(holders, wanted));
  }

  private static Operator<Numbers> coveredLengths(LabelTest holders, Operator<long[]> wanted) {
    Operator<long[]> covered = Logic.and(Nodes.labelled(holders), Scans.any(Axis.ANCESTOR, wanted));
    return Strings.length(covered, Nodes.ownValue(holders));
  }
}
