package io.spinecut.checker.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;
import io.spinecut.checker.model.Tree;
import java.util.List;
import java.util.function.Predicate;

/** Checks exports and the pages of tables. Each names an acknowledged version. */
final class ContentChecks {
  private final Facts facts;
  private final Verdict verdict;

  ContentChecks(Facts facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
  }

  void run() {
    for (Event.Export export : facts.all(Event.Export.class)) {
      String digest = export.reply().body().path("digest").asText();
      check(export, export.version(), "exports", tree -> Digest.of(tree).equals(digest));
      verdict.require(
          Promise.FRESH,
          !export.reply().succeeded()
              || !facts.wasRemoved(export.document(), export.version(), export.reply().start()),
          "its version had been removed",
          export);
    }
    for (Event.Page page : facts.all(Event.Page.class)) {
      check(
          page, page.version(), "pages of tables", tree -> isPartOf(page, page.table().rows(tree)));
    }
  }

  private void check(Event.Exchange read, long version, String what, Predicate<Tree> matches) {
    Reply reply = read.reply();
    Verifier.requireExplained(verdict, read, Verifier.saysMissing(reply));
    if (Verifier.saysMissing(reply)) {
      verdict.require(
          Promise.DURABLE,
          !facts.certain(read.document(), reply.start(), reply.end()).contains(version),
          "its version was not removed",
          read);
    } else if (reply.succeeded()) {
      verdict.count(what);
      Event.Ingest source = facts.acknowledged(read.document()).get(version);
      verdict.require(
          Promise.EXACT,
          reply.version() == version && source != null && matches.test(facts.tree(source)),
          "it differs from its version",
          read);
    }
  }

  /** The checker's pages are far too small to end early. */
  private static boolean isPartOf(Event.Page page, List<List<String>> all) {
    JsonNode answer = page.reply().body().path("answer");
    List<List<String>> rows =
        answer
            .path("rows")
            .valueStream()
            .map(row -> row.valueStream().map(JsonNode::asText).toList())
            .toList();
    return answer.path("total").asInt(-1) == all.size()
        && answer.path("offset").asInt(-1) == page.offset()
        && rows.equals(all.stream().skip(page.offset()).limit(page.limit()).toList());
  }
}
