package io.spinecut.query.materialize;

import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Asks questions about one version. */
record Inquirer(BiFunction<Query, Page, Answer> runner) {
  /** One that asks no question twice. It is for one thread. */
  Inquirer remembering() {
    Map<String, Answer> answers = new HashMap<>();
    return new Inquirer(
        (query, page) -> answers.computeIfAbsent(query.text(), _ -> runner.apply(query, page)));
  }

  String value(String query) {
    return ((Answer.Scalar) runner.apply(Query.parse(query), Page.FIRST)).value().text();
  }

  long number(String query) {
    return Long.parseLong(value(query));
  }

  boolean holds(String query) {
    return Boolean.parseBoolean(value(query));
  }

  /** The first rows of a table of values. */
  List<List<String>> rows(String query) {
    return ((Answer.Table) runner.apply(Query.parse(query), Page.FIRST))
        .rows().stream()
            .map(row -> row.stream().map(cell -> ((Answer.Atom) cell).text()).toList())
            .toList();
  }
}
