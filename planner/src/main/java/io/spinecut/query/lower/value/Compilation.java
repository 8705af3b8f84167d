package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Operators;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.InDocuments;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.scan.PartColumns;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Output;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.physical.Provenance;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.UnquotedStrings;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of lowering one query. */
public final class Compilation {
  /** The most expressions to translate, counting each again for every call and list item. */
  static final int MAX_EXPRESSIONS = 10_000;

  /** How deep expressions may nest once calls are inlined. */
  static final int MAX_DEPTH = 220;

  /** The most characters of a value that an error quotes. */
  static final int QUOTED_CHARACTERS = 40;

  /** The most characters to try patterns on while planning, which nothing can cancel. */
  private static final int MAX_MATCHED = 4_096;

  /** In a check's message, it stands for the name of the node at fault. */
  public static final String NODE_NAME = "{name}";

  /**
   * A document is looked in if its nodes number at most so many bits, or so many fewer than the
   * other's.
   */
  private static final int TINY_BITS = 17;

  private static final int SMALLER_BITS = 5;

  /** Under a plan's limit on a chain of operators, by what tables may yet take on. */
  private static final int TALLEST_RECHECK = 240;

  /** Each takes some thousands of a plan's operators. */
  private static final int MOST_RECHECKS = 6;

  private final Arguments arguments;
  private final Profile profile;
  private final AnswerForm form;
  private final SetPlan sets;
  private final Guarding guarding;
  private final ExactChecks exactChecks;
  private final boolean expanded;
  private final boolean namesDocuments;
  private final boolean adjustsZones;
  private final List<Output.Check> checks = new ArrayList<>();
  private boolean lacksRows;
  private boolean gathersByKey;
  private boolean hasSpeculated;
  private boolean hasLookedUp;
  private int tables;
  private int rechecks;

  /** How many joins could make their checks again, and how many guards there have been. */
  private int joins;

  private int guards;

  /** The number of the join whose checks are being made again, or 0. */
  private int rechecking;

  private boolean isTrying;

  /** Those of the join that is checked exactly, once it has made them. */
  private @Nullable List<Output.Check> exactJoinChecks;

  private final List<JoinTable> sides = new ArrayList<>();
  private final List<Ordinal> ordinals = new ArrayList<>();
  private int position;
  private int expressions;
  private int depth;
  private int matched;

  public Compilation(
      Arguments arguments,
      Profile profile,
      AnswerForm form,
      SetPlan sets,
      Guarding guarding,
      ExactChecks exactChecks,
      boolean expanded,
      Program plan) {
    this.namesDocuments = plan.namesDocuments();
    this.adjustsZones =
        plan.contains(it ->
            it instanceof Expr.Call call
                && call.name().startsWith("adjust-date")
                && call.arguments().size() == 2);
    this.exactChecks = exactChecks;
    this.arguments = arguments;
    this.profile = expanded ? new ExpandedProfile(profile) : profile;
    this.form = form;
    this.sets = sets;
    this.guarding = guarding;
    this.expanded = expanded;
  }

  /** In the expanded view an element's text always has a row of its own. */
  private record ExpandedProfile(Profile stored) implements Profile {
    @Override
    public boolean mayOccur(LabelTest test) {
      return stored.mayOccur(test);
    }

    @Override
    public boolean mayHaveChildRows(LabelTest test) {
      return test.kinds().contains(NodeKind.ELEMENT) || stored.mayHaveChildRows(test);
    }

    @Override
    public boolean mayBeNonNumeric(LabelTest test) {
      return stored.mayBeNonNumeric(test);
    }

    @Override
    public boolean mayHaveType(LabelTest test, JsonType type) {
      return stored.mayHaveType(test, type);
    }

    @Override
    public boolean mayBeDeeperThan(int depth) {
      return stored.mayBeDeeperThan(depth);
    }

    @Override
    public StringForms stringForms(LabelTest test) {
      return stored.stringForms(test);
    }

    @Override
    public UnquotedStrings unquoted(LabelTest test) {
      return stored.unquoted(test);
    }

    @Override
    public DocumentList documents() {
      return stored.documents();
    }

    @Override
    public int magnitude() {
      return stored.magnitude();
    }

    @Override
    public Profile within(BitSet documents) {
      return new ExpandedProfile(stored.within(documents));
    }
  }

  public Profile profile() {
    return profile;
  }

  /** Whether the rows may be those of several documents, side by side. */
  public boolean namesDocuments() {
    return namesDocuments;
  }

  /** To the node of the query's own document. */
  public Route root() {
    return roots(null);
  }

  /** To the nodes of the documents with a name, or for null of the query's own. */
  public Route roots(@Nullable DocumentName name) {
    if (!namesDocuments) {
      return Route.ROOT;
    }
    Mask nodes = Mask.of(Labels.DOCUMENT).and(Mask.of(new InDocuments(profile.documents(), name)));
    return Route.SELF.then(new Link.Jump(nodes, name == null || !name.isCollection(), true));
  }

  /** From each node to that of its document. */
  public Route toOwnRoot() {
    return namesDocuments
        ? Route.SELF
            .then(new Link.Move(Reach.ANCESTOR_OR_SELF, true))
            .keep(Mask.of(Labels.DOCUMENT))
        : Route.ROOT;
  }

  public boolean mayOccur(Labels labels) {
    return profile.mayOccur(labels.toTest());
  }

  public Guarding guarding() {
    return guarding;
  }

  /** What is translated from now on belongs to the next test of a series. */
  void passGuard() {
    guards += rechecking == 0 ? 1 : 0;
  }

  boolean isExactTest() {
    return exactChecks.tests().contains(guards);
  }

  boolean showsWholeValues() {
    return form == AnswerForm.WHOLE_TABLE;
  }

  boolean takesLongStrings() {
    return sets == SetPlan.BY_KEY_WITH_LONG_STRINGS;
  }

  public boolean hasCarefulPairs() {
    return sets == sets.withCarefulPairs();
  }

  public boolean mayGatherByKey() {
    return !sets.isInPlace();
  }

  /** Decides how to gather a sequence that can be gathered by key. */
  public boolean choosesToGatherByKey() {
    gathersByKey |= mayGatherByKey();
    return mayGatherByKey();
  }

  /**
   * Whether joins take a named member to have one value, and look for errors on rows without a
   * match too. That saves exchanges, and if any check fails the query runs again without it.
   */
  public boolean speculates() {
    return sets.isInPlace();
  }

  /**
   * Whether to speculate that rows have at most one match among others, as in a smaller document.
   */
  boolean choosesToLookUp(Mask rows, Mask others) {
    if (sets != SetPlan.IN_PLACE || rows.documents().isAll()) {
      return false;
    }
    int small = others.narrow(profile).magnitude();
    boolean looksUp =
        rows.narrow(profile).magnitude() - small >= (small <= TINY_BITS ? 1 : SMALLER_BITS);
    hasLookedUp |= looksUp;
    return looksUp;
  }

  public boolean hasLookedUp() {
    return hasLookedUp;
  }

  /** The same, for a join that is about to be made. */
  boolean choosesToSpeculate() {
    hasSpeculated = !choosesToGatherByKey();
    return hasSpeculated;
  }

  public boolean hasSpeculated() {
    return hasSpeculated;
  }

  /** A number for a join's table that no other has. */
  public int nextTable() {
    return tables++;
  }

  /** The orders in which rows have been numbered, to which more may be added. */
  List<Ordinal> ordinals() {
    return ordinals;
  }

  /** Makes a side of a join, given such a number. */
  JoinTable side(IntFunction<JoinTable> maker) {
    sides.add(maker.apply(nextTable()));
    return sides.getLast();
  }

  /** All that were made, read or not. */
  public List<JoinTable> sides() {
    return List.copyOf(sides);
  }

  /** The usual translation, or if that is refused a dearer one, unless that gives null. */
  public Value orElse(Supplier<Value> usual, Supplier<@Nullable Value> dearer) {
    int before = checks.size();
    try {
      return usual.get();
    } catch (Refusal | SpinecutException refusal) {
      checks.subList(before, checks.size()).clear();
      if (expressions <= MAX_EXPRESSIONS && dearer.get() instanceof Value value) {
        return value;
      }
      throw refusal;
    }
  }

  /** Whether a part can be translated. It leaves no checks, and makes none again. */
  public boolean accepts(Supplier<Value> part) {
    int kept = checks.size();
    boolean before = isTrying;
    isTrying = true;
    try {
      var _ = part.get();
      return true;
    } catch (Refusal | SpinecutException _) {
      return false;
    } finally {
      checks.subList(kept, checks.size()).clear();
      isTrying = before;
    }
  }

  /** Whether the query may have {@link LocalDays}. */
  boolean adjustsZones() {
    return adjustsZones;
  }

  /** Whether any sequence has been gathered by key. */
  public boolean gathersByKey() {
    return gathersByKey;
  }

  public boolean isExpanded() {
    return expanded;
  }

  /** Has the query lowered again for the expanded view at the end, unless it is refused anyway. */
  public void requireExpandedView() {
    lacksRows |= !expanded;
  }

  /** Thrown where only an expression's value shows that it needs the expanded view. */
  public static final class NeedsExpandedView extends RuntimeException {
    private static final long serialVersionUID = 1;

    private NeedsExpandedView() {
      super(null, null, false, false);
    }
  }

  /** Has the query lowered again for the expanded view, unless it is in that view. */
  public void restartInExpandedView() {
    if (!expanded) {
      throw new NeedsExpandedView();
    }
  }

  public boolean lacksRows() {
    return lacksRows;
  }

  /** Runs a part of the translation whose refusals and errors point at a place in the query. */
  public <T> T at(int place, Supplier<T> part) {
    int outer = position;
    position = place;
    Provenance.moveTo(place);
    try {
      spend();
      if (++depth > MAX_DEPTH) {
        throw Refusal.tooComplex("calls and expressions nest more than " + MAX_DEPTH + " deep");
      }
      return part.get();
    } catch (Refusal refusal) {
      throw refusal.at(arguments.pointAt(position));
    } finally {
      position = outer;
      depth--;
      Provenance.moveTo(depth == 0 ? Provenance.NOWHERE : outer);
    }
  }

  /** Whether a pattern may be tried on a literal at once. If so, that is accounted for. */
  public boolean mayMatchWhilePlanning(Constant<String> text) {
    int room = MAX_MATCHED - matched;
    if (!text.map("fits " + room, it -> it.length() <= room).decide()) {
      return false;
    }
    matched += text.decide().length();
    return true;
  }

  /** Accounts for one more expression. */
  public void spend() {
    if (++expressions > MAX_EXPRESSIONS) {
      throw Refusal.tooComplex(
          "with its calls and lists written out, the query has more than "
              + MAX_EXPRESSIONS
              + " expressions");
    }
  }

  /** Makes the query fail if the mask has a row, naming the first. */
  public void check(Mask failing, String code, String message) {
    check(failing, code, message, null);
  }

  /**
   * The same, with more to say.
   *
   * @param value the start of a value to quote, if any
   */
  void check(Mask failing, String code, String message, @Nullable Operator<Texts> value) {
    if (failing.isNone()) {
      return;
    }
    if (failing.scope() == Operator.Scope.PARTS) {
      // An error names a node, and parts have no order across tiles.
      var parts = Parts.under(failing.operator());
      var ones = Carrying.ofNumbers(failing.indicator().operator());
      var owners = Carrying.valid(PartColumns.toOwner(parts, NumberCombiner.MAX, ones));
      check(Mask.of(owners), code, message, null);
      return;
    }
    boolean inDocument = failing.scope() == Operator.Scope.DOCUMENT;
    List<Operator<?>> facts = new ArrayList<>(List.of(value == null ? Strings.EMPTY : value));
    if (inDocument) {
      facts.add(new Text.Name(false).column().operator());
      facts.add(Nodes.POSITION);
      if (namesDocuments) {
        facts.add(InDocuments.names(profile.documents()));
      }
    }
    boolean named = namesDocuments;
    Operator<Texts> subject =
        RowFunctions.text("subject of an error", facts, row -> subject(row, inDocument, named));
    int place = position;
    checks.add(
        new Output.Check(
            failing.operator(),
            Field.of(new Field.StringCase(failing.operator(), subject)),
            code,
            (cell, query) -> message(message, (Answer.Atom) cell) + "\n" + query.pointAt(place),
            new Output.Doubt(
                0,
                code.equals(Text.TOO_LONG)
                        && takesLongStrings()
                        && guarding == Guarding.SHORT_GUARDS
                    ? guards
                    : 0)));
  }

  /** Makes the query fail with a message that is a constant, unless that is empty. */
  void checkVerdict(Operator<Texts> verdict, String code) {
    Operator<long[]> failing = Strings.test("not empty", verdict, text -> text.length() > 0);
    int place = position;
    checks.add(
        new Output.Check(
            failing,
            Field.of(new Field.StringCase(failing, verdict)),
            code,
            (cell, query) -> ((Answer.Atom) cell).text() + "\n" + query.pointAt(place),
            Output.Doubt.NONE));
  }

  private static String message(String template, Answer.Atom subject) {
    String[] lines = subject.text().split("\n", 2);
    return template.replace(NODE_NAME, lines[0].isEmpty() ? "json" : lines[0]) + lines[1];
  }

  /** The node's name on one line, and the end of the message on the next. */
  private static String subject(RowFunctions.Row row, boolean inDocument, boolean named) {
    String found = row.text(0).isEmpty() ? "" : "; found '" + quoted(row.text(0)) + "'";
    if (!inDocument) {
      return "\n" + found;
    }
    String document = named ? " '" + row.text(3) + "'" : "";
    return quoted(row.text(1)) + "\n" + found + place(row.text(1), row.number(2), document);
  }

  static String place(String name, @Nullable Number position) {
    return place(name, position, "");
  }

  private static String place(String name, @Nullable Number position, String document) {
    String node = name.isEmpty() ? "the node" : "'" + quoted(name) + "'";
    long within = DocumentList.withinDocument(position == null ? 0 : position.longValue());
    return " (at " + node + ", position " + within + " in the document" + document + ")";
  }

  static String quoted(String text) {
    int kept = Math.min(text.codePointCount(0, text.length()), QUOTED_CHARACTERS);
    String start = text.substring(0, text.offsetByCodePoints(0, kept));
    return start.replaceAll("\\p{Cc}", " ") + (start.length() < text.length() ? "..." : "");
  }

  public int checkCount() {
    return checks.size();
  }

  /**
   * Takes back the checks after the first so many, and returns the constant that says if any fails.
   */
  public Mask withdrawChecks(int kept) {
    List<Output.Check> later = checks.subList(kept, checks.size());
    Mask failing =
        later.stream().map(check -> Mask.of(check.failing()).any()).reduce(Mask.NONE, Mask::or);
    later.clear();
    return failing;
  }

  /**
   * Has others made in place of a join's checks after the first so many, given the constant that
   * says if any of those fails. Where the plan has no room for that they stay, but in doubt.
   */
  public void recheck(int kept, Consumer<Mask> closer) {
    if (kept == checks.size() || isTrying || exactJoinChecks != null) {
      return;
    }
    int around = rechecking;
    rechecking = around == 0 ? ++joins : around;
    try {
      if (around == 0 && rechecking == exactChecks.join()) {
        rechecks = 0;
        var _ = replace(kept, _ -> closer.accept(Mask.ALL), Integer.MAX_VALUE);
        exactJoinChecks = List.copyOf(checks.subList(kept, checks.size()));
      } else if (!hasRoomToRecheck(around) || !replace(kept, closer, TALLEST_RECHECK)) {
        checks
            .subList(kept, checks.size())
            .replaceAll(it -> it.with(new Output.Doubt(rechecking, it.doubt().test())));
      }
    } finally {
      rechecking = around;
    }
  }

  private boolean hasRoomToRecheck(int around) {
    boolean isExactJoin = around != 0 && around == exactChecks.join();
    return (guarding == Guarding.EXACT || isExactJoin) && ++rechecks <= MOST_RECHECKS;
  }

  /** False if the checks stay, since the others are refused or too tall. */
  private boolean replace(int kept, Consumer<Mask> closer, int tallest) {
    List<Output.Check> before = List.copyOf(checks);
    Mask failing = withdrawChecks(kept);
    try {
      if (!failing.isNone()) {
        closer.accept(failing);
      }
      if (Operators.heightNow(checks.stream().skip(kept).map(Output.Check::failing).toList())
          > tallest) {
        throw Refusal.tooComplex("too many checks wait for one another");
      }
      return true;
    } catch (Refusal | SpinecutException _) {
      checks.clear();
      checks.addAll(before);
      return false;
    }
  }

  public List<Output.Check> checks() {
    return exactJoinChecks == null ? List.copyOf(checks) : exactJoinChecks;
  }
}
