package io.spinecut.query;

import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.error.SpinecutException;
import java.util.NoSuchElementException;
import java.util.PrimitiveIterator;
import java.util.function.BiFunction;

/** The positions of the elements that a query selects for export, in document order. */
public final class Subtrees implements PrimitiveIterator.OfLong {
  private final Query listing;
  private final BiFunction<Query, Page, Answer> runner;
  private long[] page = {};
  private int taken;
  private long fetched;
  private long total;

  private Subtrees(Query listing, BiFunction<Query, Page, Answer> runner) {
    this.listing = listing;
    this.runner = runner;
  }

  /**
   * Throws unless the query gives elements of which none is inside another.
   *
   * @param runner answers a query, always on the same version. It is called again for later pages
   */
  public static Subtrees select(
      String text, Parameters parameters, BiFunction<Query, Page, Answer> runner) {
    if (Query.parse(text, parameters).givesScalar()) {
      throw notElements("a value");
    }
    int body = Parser.bodyStart(text, parameters);
    String prolog = text.substring(0, body);
    String nodes = "(" + text.substring(body) + ")";
    var subtrees = new Subtrees(Query.parse(prolog + nodes + "/.", parameters), runner);
    subtrees.fetch();
    if (subtrees.total > 1) {
      var outermost = Query.parse(prolog + "count(outermost(" + nodes + "))", parameters);
      var count = (Answer.Scalar) runner.apply(outermost, Page.FIRST);
      long nested = subtrees.total - Long.parseLong(count.value().text());
      if (nested > 0) {
        throw SpinecutException.invalid(
            "NESTED_SUBTREES",
            "%d of these %d nodes are inside others, and writing each whole is quadratic: use outermost(...)"
                .formatted(nested, subtrees.total));
      }
    }
    return subtrees;
  }

  @Override
  public boolean hasNext() {
    return taken < page.length || fetched < total;
  }

  @Override
  public long nextLong() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    if (taken == page.length) {
      fetch();
    }
    return page[taken++];
  }

  private void fetch() {
    if (!(runner.apply(listing, new Page(fetched, Page.MAX_LIMIT)) instanceof Answer.Table table)) {
      throw notElements("a value");
    }
    page = table.rows().stream().mapToLong(row -> position(row.getFirst())).toArray();
    taken = 0;
    fetched += page.length;
    total = table.total();
  }

  private static long position(Answer.Cell cell) {
    if (!(cell instanceof Answer.Node node)) {
      throw notElements("values");
    }
    if (node.depth() > 0 && !node.kind().equals("element")) {
      throw notElements(node.kind() + " nodes");
    }
    return node.position();
  }

  private static SpinecutException notElements(String found) {
    return SpinecutException.invalid(
        "TYPE_ERROR", "an export takes elements, and this query gives " + found);
  }
}
