package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Version;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The documents as they were at some time. What has been removed since is refused, not skipped. */
record DocumentsAsOf(Documents documents, long millis, ToLongFunction<String> numbers)
    implements QueryVersions.Source {
  DocumentsAsOf(Documents documents, long millis) {
    this(documents, millis, documents.past().at(millis));
  }

  @Override
  public Version resolve(String document, long number) {
    if (number != Conventions.LATEST) {
      return documents.resolve(document, number);
    }
    long then = numbers.applyAsLong(document);
    if (documents.isListed(document, then)) {
      return documents.resolve(document, then);
    }
    if (then == 0 && documents.latestNumber(document) == 0) {
      throw Refusals.noSuchDocument(document);
    }
    Instant time = Instant.ofEpochMilli(millis);
    throw Refusals.notFound(
        "NO_SUCH_VERSION",
        then == 0
            ? "There was no version of '%s' at %s.".formatted(document, time)
            : "Version %d of '%s', which was the latest at %s, is no longer kept."
                .formatted(then, document, time));
  }

  @Override
  public List<String> names(String prefix, Predicate<String> test, int most) {
    return documents.namesEver(
        prefix, it -> test.test(it.getName()) && numbers.applyAsLong(it.getName()) != 0, most);
  }
}
