package io.spinecut.cluster.api;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Targets;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.query.Query;
import io.spinecut.query.Subtrees;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import java.util.function.Supplier;

/** Runs the query of {@code ingest --append --under}. */
public record QueryTargets(Supplier<QueryService> queries) implements Targets {
  /** Throws if the text is no query, or can select no node. */
  static Query parse(String text) {
    Query query = Query.parse(text);
    if (query.givesScalar()) {
      throw bad("gives a value");
    }
    return Subtrees.listing(query);
  }

  @Override
  public Element select(String user, Version version, String query) {
    Answer answer =
        queries
            .get()
            .answerUnrecorded(user, version, parse(query), new Page(0, 2), () -> false)
            .answer();
    if (!(answer instanceof Answer.Table table)) {
      throw bad("gives a value");
    }
    if (table.total() != 1) {
      throw bad(
          "selects %s in version %s"
              .formatted(
                  table.rows().isEmpty() ? "nothing" : "several nodes", version.getNumber()));
    }
    if (!(table.rows().getFirst().getFirst() instanceof Answer.Node node)
        || !node.kind().equals("element")) {
      throw bad("selects something else");
    }
    return new Element(node.position(), node.depth());
  }

  @Override
  public String inherited(String user, Version version, String query, String name) {
    Query nearest = Subtrees.inherited(parse(query), name);
    Answer answer =
        queries.get().answerUnrecorded(user, version, nearest, Page.FIRST, () -> false).answer();
    return ((Answer.Scalar) answer).value().text();
  }

  private static SpinecutException bad(String found) {
    return SpinecutException.invalid(
        "BAD_TARGET", "an append goes under one element or array, and its query " + found);
  }
}
