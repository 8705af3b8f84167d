package io.spinecut.checker.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Checks exports, the pages and downloads of tables, and errors that the data causes. Each names an
 * acknowledged version.
 */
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
      check(
          export,
          export.version(),
          "exports",
          false,
          source -> Digest.of(source.recipe()).equals(digest));
      verdict.require(
          Promise.FRESH,
          !export.reply().succeeded()
              || !facts.wasRemoved(export.document(), export.version(), export.reply().start()),
          "its version had been removed",
          export);
    }
    for (Event.Page page : facts.all(Event.Page.class)) {
      check(
          page,
          page.version(),
          "pages of tables",
          false,
          source -> isPartOf(page, page.table().rows(facts.tree(source))));
    }
    for (Event.Result result : facts.all(Event.Result.class)) {
      check(
          result,
          result.version(),
          "results stored",
          false,
          source ->
              result.reply().body().path("rows").asInt(-1)
                  == result.table().rows(facts.tree(source)).size());
    }
    for (Event.Download download : facts.all(Event.Download.class)) {
      check(
          download,
          download.version(),
          "downloads as " + download.format(),
          false,
          source -> continues(download, download.table().rows(facts.tree(source))));
    }
    for (Event.Stumble stumble : facts.all(Event.Stumble.class)) {
      check(
          stumble,
          stumble.version(),
          "queries that the data may fail",
          stumble.reply().code().equals(stumble.trap().code()),
          source ->
              stumble.trap().onKeys()
                  ? counts(stumble.reply(), stumble.trap().keyCount(facts.tree(source)))
                  : names(stumble.reply(), stumble.trap().culprit(facts.tree(source))));
    }
  }

  /** {@code failedOnData} says that the reply is an error, and yet an answer. */
  private void check(
      Event.Exchange read,
      long version,
      String what,
      boolean failedOnData,
      Predicate<Event.Ingest> matches) {
    Reply reply = read.reply();
    Verifier.requireExplained(
        verdict, read, Verifier.saysMissing(reply) || failedOnData || wentWithItsRelease(read));
    if (Verifier.saysMissing(reply)) {
      verdict.require(
          Promise.DURABLE,
          !facts.certain(read.document(), reply.start(), reply.end()).contains(version),
          "its version was not removed",
          read);
    } else if (reply.succeeded() || failedOnData) {
      verdict.count(what);
      Event.Ingest source = facts.acknowledged(read.document()).get(version);
      verdict.require(
          Promise.EXACT,
          (failedOnData || reply.version() == version) && source != null && matches.test(source),
          "it differs from its version",
          read);
    }
  }

  /** No release computes more rows of another's answer. A first page and stored rows remain. */
  private boolean wentWithItsRelease(Event.Exchange read) {
    String id =
        switch (read) {
          case Event.Page page when page.offset() > 0 -> page.id();
          case Event.Result result -> result.id();
          case Event.Download download -> download.id();
          default -> null;
        };
    return id != null
        && read.reply().code().equals("QUERY_EXPIRED")
        && facts.wasAnsweredByEarlierRelease(id)
        && !facts.isStoredThroughout(id, read.reply());
  }

  private static boolean names(Reply reply, OptionalLong culprit) {
    return culprit.isPresent()
        ? reply.message().contains("'" + culprit.getAsLong() + "x'")
        : reply.answer().equals("0");
  }

  private static boolean counts(Reply reply, OptionalLong keys) {
    return keys.isPresent()
        ? reply.answer().equals(Long.toString(keys.getAsLong()))
        : !reply.succeeded();
  }

  private static boolean continues(Event.Download download, List<List<String>> all) {
    int end = (int) Math.min(all.size(), (long) download.offset() + download.limit());
    JsonNode body = download.reply().body();
    return body.path("rows").asInt(-1) == end - download.offset()
        && body.path("digest").asText().equals(Digest.of(all.subList(0, end)));
  }

  /** The checker's pages are far too small to end early. */
  private static boolean isPartOf(Event.Page page, List<List<String>> all) {
    JsonNode answer = page.reply().body().path("answer");
    List<List<String>> rows =
        answer
            .path("rows")
            .valueStream()
            .map(row ->
                row.valueStream()
                    .map(cell -> (cell.isObject() ? cell.path("text") : cell).asText())
                    .toList())
            .toList();
    return answer.path("total").asInt(-1) == all.size()
        && answer.path("offset").asInt(-1) == page.offset()
        && rows.equals(all.stream().skip(page.offset()).limit(page.limit()).toList());
  }
}
