package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.query.Query;
import io.spinecut.query.logical.Axis;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Answer.Cell;
import io.spinecut.query.model.Page;
import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.Outcome.Failure;
import io.spinecut.reference.evaluator.Outcome.Rows;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One document, held by the evaluator and by the engine under several cuts.
 *
 * @param maxWork where the evaluator gives up, which leaves only the cuts to compare
 */
record Trial(TreeNode tree, List<Cut> cuts, long maxWork) {
  static final String EQUAL = "equal";
  static final String ANSWERED = EQUAL + ", and an answer";
  static final String REFUSED = "refused: ";
  private static final String TOO_LARGE = "RESULT_TOO_LARGE";
  private static final String SLOW = "too slow for the evaluator, but the same under every cut";
  private static final String OTHER_ERROR = "both raise an error, but not the same";

  /** One query in so many runs in its plan for long strings too. */
  private static final int LONG_PLANS = 4;

  private static final int MAX_SHOWN = 300;
  private static final Pattern POSITION =
      Pattern.compile("position ([0-9]+)(?: in the document '([^']*)')?");

  /** What became of a case. */
  record Verdict(String name, String detail) {
    boolean failed() {
      return Stream.of(EQUAL, REFUSED, SLOW, OTHER_ERROR).noneMatch(name::startsWith);
    }
  }

  static Trial of(String document, Notation notation, IntStream chunkBytes) {
    byte[] text = document.getBytes(UTF_8);
    return new Trial(
        TreeReader.read(text, notation), Cut.of(text, notation, chunkBytes), Cases.MAX_WORK);
  }

  Verdict judge(String text) {
    try {
      Query query = Query.parse(text);
      Verdict verdict = judge(query);
      if (!verdict.failed()
          && text.hashCode() % LONG_PLANS == 0
          && judge(query.withLongStrings()) instanceof Verdict last
          && last.failed()) {
        return new Verdict("with long strings, " + last.name, last.detail);
      }
      if (!verdict.failed()
          && text.hashCode() % LONG_PLANS == 0
          && query.gatheringByKey() != null
          && judge(query.withCarefulPairs()) instanceof Verdict careful
          && careful.failed()) {
        return new Verdict("with careful pairs, " + careful.name, careful.detail);
      }
      if (!verdict.failed() && query.gatheringByKey() instanceof Query other) {
        Verdict byKey = judge(other);
        return byKey.failed() ? new Verdict("by key, " + byKey.name, byKey.detail) : verdict;
      }
      return verdict;
    } catch (SpinecutException refusal) {
      return refusal.kind() == SpinecutException.Kind.INVALID
          ? new Verdict(REFUSED + refusal.code(), show(Outcome.of(refusal)))
          : crash(refusal);
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
      return crash(e);
    }
  }

  private static Verdict crash(Throwable thrown) {
    String place =
        Arrays.stream(thrown.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("io.spinecut"))
            .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
            .findFirst()
            .orElse("?");
    return new Verdict("crash at " + place, thrown.toString());
  }

  private Verdict judge(Query query) {
    Outcome actual = cuts.getFirst().run(query);
    for (Cut cut : cuts.subList(1, cuts.size())) {
      Outcome other = cut.run(query);
      if (!other.equals(actual)) {
        return new Verdict(
            "depends on the cut", show(actual) + " uncut, but " + show(other) + " in " + cut);
      }
    }
    if (actual instanceof Rows(List<List<Cell>> rows) && rows.size() > 2) {
      Page page = new Page(rows.size() / 3, 2);
      Outcome slice = new Rows(rows.subList(rows.size() / 3, rows.size() / 3 + 2));
      Outcome paged = cuts.getLast().run(query, page);
      if (!paged.equals(slice)) {
        return new Verdict("wrong page", page + " of " + show(actual) + " is " + show(paged));
      }
    }
    Outcome stored = query.givesScalar() ? actual : cuts.getLast().store(query);
    if (!startAlike(stored, actual)) {
      return new Verdict("wrong stored rows", show(actual) + " is stored as " + show(stored));
    }
    Outcome expected = Evaluator.evaluate(query.text(), tree, maxWork);
    String both = "expected " + show(expected) + ", got " + show(actual);
    if (expected instanceof Failure failure && failure.code().equals(Evaluator.TOO_SLOW)) {
      return new Verdict(SLOW, "");
    }
    if (actual instanceof Failure failure) {
      if (new Limits(query.text(), tree).explain(failure)) {
        return new Verdict(REFUSED + failure.code(), both);
      }
      return expected instanceof Failure theirs
          ? new Verdict(errors(theirs, failure), both)
          : new Verdict("raises " + failure.code() + " for no reason", both);
    }
    if (expected instanceof Failure failure) {
      return new Verdict("doesn't raise " + failure.code(), both);
    }
    List<List<Cell>> rows = ((Rows) expected).rows().stream().limit(Page.MAX_LIMIT).toList();
    List<List<Cell>> given = pagedOn(query, (Rows) actual, rows.size());
    if (matches(rows, given)) {
      return new Verdict(Cases.isTrivial(expected) ? EQUAL + ", and empty or 0" : ANSWERED, "");
    }
    return stopsAtTheLimit(query, rows, given)
        ? new Verdict(REFUSED + TOO_LARGE, both)
        : new Verdict("wrong answer", firstDifference(rows, given));
  }

  /** Either page may end early if its rows are large. */
  private static boolean startAlike(Outcome one, Outcome other) {
    if (one instanceof Rows(var first)
        && other instanceof Rows(var second)
        && first.size() != second.size()
        && Math.min(first.toString().length(), second.toString().length()) > 1 << 18) {
      int shared = Math.min(first.size(), second.size());
      return first.subList(0, shared).equals(second.subList(0, shared));
    }
    return one.equals(other);
  }

  private static String firstDifference(List<List<Cell>> expected, List<List<Cell>> given) {
    int row = 0;
    while (row < Math.min(expected.size(), given.size())
        && matches(expected.subList(row, row + 1), given.subList(row, row + 1))) {
      row++;
    }
    return "from row %d expected %s, got %s"
        .formatted(
            row + 1,
            show(new Rows(expected.subList(row, expected.size()))),
            show(new Rows(given.subList(row, given.size()))));
  }

  /**
   * Whether the rows are right as far as they go, and under every cut the next page says that there
   * is too much to sort.
   */
  private boolean stopsAtTheLimit(Query query, List<List<Cell>> expected, List<List<Cell>> given) {
    return !given.isEmpty()
        && given.size() < expected.size()
        && matches(expected.subList(0, given.size()), given)
        && cuts.stream()
            .map(cut -> cut.run(query, new Page(given.size(), 1)))
            .allMatch(next -> next instanceof Failure failure && failure.code().equals(TOO_LARGE));
  }

  /** A page ends early if its rows are large, and the next one starts where it ended. */
  private List<List<Cell>> pagedOn(Query query, Rows first, int expected) {
    List<List<Cell>> rows = new ArrayList<>(first.rows());
    while (rows.size() < expected
        && cuts.getFirst().run(query, new Page(rows.size(), expected - rows.size()))
            instanceof Rows next
        && !next.rows().isEmpty()) {
      rows.addAll(next.rows());
    }
    return rows;
  }

  /**
   * The engine names the earliest node at fault, and the evaluator the first that it meets. So the
   * engine's is never the later one.
   */
  private String errors(Failure expected, Failure actual) {
    long ours = culprit(expected);
    long theirs = culprit(actual);
    if (ours >= 0 && theirs > ours) {
      return "names a later node";
    }
    return expected.code().equals(actual.code()) && (ours < 0 || ours == theirs)
        ? EQUAL + ", and an error"
        : OTHER_ERROR;
  }

  /**
   * The place of the node that an error names among those of all documents, or -1. An attribute
   * counts as its element.
   */
  private long culprit(Failure failure) {
    Matcher match = POSITION.matcher(failure.message());
    // A verdict on strings shows examples, and not which documents they are in.
    if (!match.find()
        || (tree.documents().size() > 1 && failure.code().equals("MISLEADING_STRING"))) {
      return -1;
    }
    TreeNode document =
        match.group(2) == null
            ? tree
            : tree.documents().stream()
                .filter(it -> it.version().name().equals(match.group(2)))
                .findFirst()
                .orElseThrow();
    TreeNode node = document.nodeAt(Integer.parseInt(match.group(1)));
    return (node.kind() == NodeKind.ATTRIBUTE ? node.along(Axis.PARENT).getFirst() : node).order();
  }

  private static boolean matches(List<List<Cell>> expected, List<List<Cell>> actual) {
    List<Cell> ours = expected.stream().flatMap(List::stream).toList();
    List<Cell> theirs = actual.stream().flatMap(List::stream).toList();
    boolean arrays = ours.size() > expected.size();
    return expected.size() == actual.size()
        && ours.size() == theirs.size()
        && IntStream.range(0, ours.size())
            .allMatch(i ->
                matches(ours.get(i), theirs.get(i))
                    || (arrays && isText(ours.get(i), theirs.get(i))));
  }

  /** In an array, the engine shows any node but the row's own by its value, of its JSON type. */
  private static boolean isText(Cell expected, Cell actual) {
    return expected instanceof Answer.Node node
        && actual.equals(
            switch (String.valueOf(node.jsonType())) {
              case "number" ->
                  new Answer.Atom(
                      Answer.Type.NUMBER,
                      new BigDecimal(node.text()).stripTrailingZeros().toPlainString());
              case "null" -> new Answer.Atom(Answer.Type.EMPTY, "");
              case "boolean" -> new Answer.Atom(Answer.Type.BOOLEAN, node.text());
              default -> new Answer.Atom(Answer.Type.STRING, node.text());
            });
  }

  /** The engine cuts a node's values short, and marks them. */
  private static boolean matches(Cell expected, Cell actual) {
    if (!(expected instanceof Answer.Node node)) {
      return expected.equals(actual);
    }
    var attributes = new LinkedHashMap<>(node.attributes());
    attributes.replaceAll((_, value) -> capped(value));
    String text = capped(node.text());
    boolean cut = !text.equals(node.text()) || !attributes.equals(node.attributes());
    return actual.equals(
        new Answer.Node(
            node.position(),
            node.depth(),
            node.kind(),
            node.name(),
            attributes,
            text,
            node.jsonType(),
            cut,
            false));
  }

  private static String capped(String text) {
    return text.codePointCount(0, text.length()) > 200
        ? text.substring(0, text.offsetByCodePoints(0, 200)) + "…"
        : text;
  }

  private static String show(Outcome outcome) {
    String text =
        switch (outcome) {
          case Failure failure ->
              failure.code() + " (" + failure.message().lines().findFirst().orElse("") + ")";
          case Rows rows ->
              rows.rows().stream()
                  .limit(10)
                  .toList()
                  .toString()
                  .replaceAll("Atom\\[type=|text=|Node", "");
        };
    return text.substring(0, Math.min(text.length(), MAX_SHOWN)).replace("\n", "\\n");
  }
}
