package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentList.Entry;
import io.spinecut.tree.NameGlob;
import io.spinecut.tree.error.SpinecutException;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * The versions that one query reads.
 *
 * @param own the one that it was sent to
 * @param named empty unless its text names documents. Then it has all, by name and number
 */
public record QueryVersions(Version own, List<Version> named) {
  /** The catalog's documents, as of one moment if they are to be pinned. */
  public interface Source {
    Version resolve(String document, long number);

    /** The names that pass, of those with some start. It may stop after {@code most}. */
    List<String> names(String prefix, Predicate<String> test, int most);
  }

  public static QueryVersions of(Version only) {
    return new QueryVersions(only, List.of());
  }

  public static QueryVersions of(QueryEntry pinned) {
    return new QueryVersions(pinned.getVersion(), pinned.getNamedList());
  }

  /**
   * Every name in a query is resolved here. A document that the caller may not see is refused like
   * one that doesn't exist, and is in no collection.
   */
  public static QueryVersions resolve(QueryEntry asked, Source source) {
    Predicate<String> isVisible =
        name -> asked.getVisible().isEmpty() || NameGlob.matches(asked.getVisible(), name);
    BiFunction<String, Long, Version> find =
        (name, number) -> {
          if (!isVisible.test(name)) {
            throw Refusals.noSuchDocument(name);
          }
          return source.resolve(name, number);
        };
    Version own = find.apply(asked.getDocument(), asked.getRequestedVersion());
    if (asked.getNamesCount() == 0) {
      return of(own);
    }
    var all = new TreeSet<>(Comparator.comparing(QueryVersions::entry, Entry.ORDER));
    all.add(own);
    for (QueryEntry.Name name : asked.getNamesList()) {
      for (String document :
          name.getCollection()
              ? matching(name.getName(), isVisible, source)
              : List.of(name.getName())) {
        all.add(find.apply(document, name.getVersion()));
      }
      if (all.size() > DocumentList.MAX_DOCUMENTS) {
        throw SpinecutException.invalid(
            "TOO_MANY_DOCUMENTS",
            "A query reads at most %d documents. Narrow its collection, or append them to one."
                .formatted(DocumentList.MAX_DOCUMENTS));
      }
    }
    return new QueryVersions(own, List.copyOf(all));
  }

  private static List<String> matching(String glob, Predicate<String> isVisible, Source source) {
    List<String> names =
        source.names(
            NameGlob.prefix(glob),
            isVisible.and(it -> NameGlob.matches(glob, it)),
            DocumentList.MAX_DOCUMENTS + 1);
    if (names.isEmpty()) {
      throw Refusals.notFound("NO_SUCH_DOCUMENT", "No document's name matches '" + glob + "'.");
    }
    return names;
  }

  private static Entry entry(Version version) {
    return new Entry(version.getDocument(), version.getNumber());
  }

  public List<Version> all() {
    return named.isEmpty() ? List.of(own) : named;
  }

  /** With a newer record in place of each of {@link #all}. */
  public QueryVersions with(List<Version> all) {
    return named.isEmpty() ? of(all.getFirst()) : new QueryVersions(all.get(list().own()), all);
  }

  public DocumentList list() {
    List<Entry> entries = all().stream().map(QueryVersions::entry).toList();
    return new DocumentList(entries, entries.indexOf(entry(own)));
  }

  public List<String> namedUploadIds() {
    return named.isEmpty() ? List.of() : named.stream().map(Version::getUploadId).toList();
  }

  public boolean hasFilesOf(QueryVersions other) {
    return own.getUploadId().equals(other.own.getUploadId())
        && namedUploadIds().equals(other.namedUploadIds());
  }

  public QueryEntry.Builder putInto(QueryEntry.Builder entry) {
    return entry.setVersion(own).clearNamed().addAllNamed(named);
  }
}
