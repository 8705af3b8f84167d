package io.spinecut.checker.model;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;
import java.util.Random;

/** What a version holds, with a question about it, and a way to make the next version. */
public sealed interface Content {
  /** A request under a document's path, and what the document then holds. */
  record Change(String method, String action, String body, Content result) {}

  /** A query, and its answer. */
  record Probe(String query, String answer) {}

  /** The change that stores this whole. */
  Change store();

  Change change(Random random);

  String exported();

  Probe probe(Random random);

  /** A deep document, which each version replaces. */
  record Replaced(Recipe recipe) implements Content {
    private static final int NODES = 1_500;

    public static Replaced draw(Random random, boolean json) {
      return new Replaced(Recipe.draw(random, json, NODES, Recipe.Spelling.PLAIN));
    }

    @Override
    public Change store() {
      return new Change("PUT", "?format=" + recipe.format(), exported(), this);
    }

    @Override
    public Change change(Random random) {
      return draw(random, recipe.json()).store();
    }

    @Override
    public String exported() {
      return new Text(recipe).exported();
    }

    @Override
    public Probe probe(Random random) {
      Question question = Question.draw(Question.Kind.UP_AND_DOWN, random);
      return new Probe(question.text(recipe.json()), question.answer(new Tree(recipe)));
    }
  }

  /** A document that is appended to at any element, so that its versions share chunks. */
  record Grown(Growth growth) implements Content {
    @Override
    public Change store() {
      return new Change("PUT", "?format=xml", exported(), this);
    }

    @Override
    public Change change(Random random) {
      List<String> ids = growth.ids();
      String target = ids.get(random.nextBoolean() ? 0 : random.nextInt(ids.size()));
      Growth added = Growth.draw(random, random.nextInt(1, 100));
      return new Change(
          "POST",
          "/append?dropRootAttributes=true&under=//n%5B@id=" + target + "%5D",
          added.text(),
          new Grown(growth.with(added, target)));
    }

    @Override
    public String exported() {
      return growth.text();
    }

    @Override
    public Probe probe(Random random) {
      return new Probe(Growth.QUERY, growth.answer());
    }
  }

  /** Rows that are updated and appended to. */
  record Edited(Ledger ledger) implements Content {
    public static Edited draw(Random random, int rows) {
      return new Edited(Ledger.draw(random, rows, 500));
    }

    @Override
    public Change store() {
      return new Change("PUT", "?format=jsonl", exported(), this);
    }

    @Override
    public Change change(Random random) {
      if (random.nextInt(3) == 0) {
        Edited added = draw(random, random.nextInt(1, 300));
        Edited both = new Edited(Ledger.join(List.of(ledger, added.ledger)));
        return new Change("POST", "/append?format=jsonl", added.exported(), both);
      }
      long from = random.nextInt(-999, 1_000);
      long to = from + random.nextInt(1, 200);
      return random.nextBoolean()
          ? update(Ledger.deletion(from, to), ledger.without(from, to))
          : update(Ledger.negation(from, to), ledger.negating(from, to));
    }

    private static Change update(String query, Ledger result) {
      String body = JsonNodeFactory.instance.objectNode().put("query", query).toString();
      return new Change("POST", "/update?wait=20000", body, new Edited(result));
    }

    @Override
    public String exported() {
      return ledger.jsonLines();
    }

    @Override
    public Probe probe(Random random) {
      KeyedQuestion question = KeyedQuestion.draw(random);
      return new Probe(question.text(), Long.toString(question.answer(ledger)));
    }
  }
}
