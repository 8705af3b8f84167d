package io.spinecut.cluster.api;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Targets;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.query.Query;
import io.spinecut.query.Subtrees;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.error.SpinecutException;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Runs the query of {@code ingest --append --under}, and those about what it selects. */
public record QueryTargets(Supplier<QueryService> queries) implements Targets {
  /** Twice the columns that one ingest may have, with a null in each. */
  private static final int MOST_MEMBERS = 1 << 18;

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

  @Override
  public Map<String, Set<JsonType>> memberTypes(String user, Version version, String query) {
    Query listing = Subtrees.memberTypes(parse(query));
    Map<String, Set<JsonType>> types = new HashMap<>();
    for (long offset = 0, total = 1; offset < total; ) {
      var page = new Page(offset, Page.MAX_LIMIT);
      var table =
          (Answer.Table)
              queries.get().answerUnrecorded(user, version, listing, page, () -> false).answer();
      if (table.total() > MOST_MEMBERS) {
        throw SpinecutException.invalid(
            "TOO_LONG", "the document's rows have too many keys for a table: append JSON Lines");
      }
      for (List<Answer.Cell> row : table.rows()) {
        String[] typeAndKey = ((Answer.Atom) row.getFirst()).text().split(" ", 2);
        types
            .computeIfAbsent(typeAndKey[1], _ -> EnumSet.noneOf(JsonType.class))
            .add(JsonType.valueOf(typeAndKey[0].toUpperCase(Locale.ROOT)));
      }
      offset += table.rows().size();
      total = table.total();
    }
    return types;
  }

  @Override
  public List<String> memberStrings(
      String user, Version version, String query, String key, int most) {
    Query listing = Subtrees.memberStrings(parse(query), key);
    Answer answer =
        queries
            .get()
            .answerUnrecorded(user, version, listing, new Page(0, most), () -> false)
            .answer();
    return ((Answer.Table) answer)
        .rows().stream().map(row -> ((Answer.Atom) row.getFirst()).text()).toList();
  }

  private static SpinecutException bad(String found) {
    return SpinecutException.invalid(
        "BAD_TARGET", "an append goes under one element or array, and its query " + found);
  }
}
