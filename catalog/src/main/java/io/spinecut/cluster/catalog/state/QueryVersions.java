package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentList.Entry;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NameGlob;
import io.spinecut.tree.error.SpinecutException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  /** From this format on, readers without an ID have a command, and a request may give a time. */
  public static final int HOLDING_FORMAT = 6;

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

  /** The least format of a catalog that understands the request, or 0 if all do. */
  public static int formatFor(QueryEntry asked) {
    if (asked.hasAsOf()) {
      return HOLDING_FORMAT;
    }
    return asked.getNamesCount() > 0 ? Timeline.TALLIED_FORMAT : 0;
  }

  public static void checkVisible(QueryEntry asked, String name) {
    if (!isVisible(asked, name)) {
      throw Refusals.noSuchDocument(name);
    }
  }

  private static boolean isVisible(QueryEntry asked, String name) {
    return !ProjectionName.isHidden(name)
        && (asked.getVisible().isEmpty() || NameGlob.matchesAny(asked.getVisible(), name));
  }

  /**
   * Every name in a query is resolved here. A document that the caller may not see is refused like
   * one that doesn't exist, and is in no collection.
   */
  public static QueryVersions resolve(QueryEntry asked, Source source) {
    BiFunction<String, Long, Version> find =
        (name, number) -> {
          checkVisible(asked, name);
          return source.resolve(name, number);
        };
    Version own = find.apply(asked.getDocument(), asked.getRequestedVersion());
    if (asked.getNamesCount() == 0) {
      return of(own);
    }
    var all = new TreeSet<>(Comparator.comparing(QueryVersions::entry, Entry.ORDER));
    all.add(own);
    Map<String, Long> latest = new HashMap<>();
    for (QueryEntry.Name name : asked.getNamesList()) {
      for (String document :
          name.getCollection()
              ? matching(name.getName(), it -> isVisible(asked, it), source)
              : List.of(name.getName())) {
        Version found = find.apply(document, name.getVersion());
        all.add(found);
        if (asked.hasAsOf() && name.getVersion() == Conventions.LATEST) {
          latest.put(document, found.getNumber());
        }
      }
      if (all.size() > DocumentList.MAX_DOCUMENTS) {
        throw SpinecutException.invalid(
            "TOO_MANY_DOCUMENTS",
            "A query reads at most %d documents. Narrow its collection, or append them to one."
                .formatted(DocumentList.MAX_DOCUMENTS));
      }
    }
    if (asked.hasAsOf()) {
      checkNoneLater(namesInText(asked), latest);
    }
    return new QueryVersions(own, List.copyOf(all));
  }

  /** A request may first name its own document, which the engine finds without a name. */
  private static List<QueryEntry.Name> namesInText(QueryEntry asked) {
    List<QueryEntry.Name> names = asked.getNamesList();
    boolean ownFirst =
        !names.getFirst().getCollection() && names.getFirst().getName().equals(asked.getDocument());
    return names.subList(ownFirst ? 1 : 0, names.size());
  }

  /** The engine takes the last version that it is given of a document for the latest. */
  private static void checkNoneLater(List<QueryEntry.Name> names, Map<String, Long> ofTheTime) {
    List<DocumentName> dated =
        names.stream()
            .filter(it -> it.getVersion() == Conventions.LATEST)
            .map(it -> new DocumentName(it.getName(), it.getVersion(), it.getCollection()))
            .toList();
    for (QueryEntry.Name name : names) {
      if (name.getVersion() > ofTheTime.getOrDefault(name.getName(), 0L)
          && dated.stream().anyMatch(it -> it.matches(name.getName()))) {
        throw SpinecutException.invalid(
            "BAD_REQUEST",
            "The query reads '%s' as of a time, and also its later version %d. Ask for that by itself."
                .formatted(name.getName(), name.getVersion()));
      }
    }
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

  List<String> uploadIds() {
    return all().stream().map(Version::getUploadId).toList();
  }

  public List<String> namedUploadIds() {
    return named.isEmpty() ? List.of() : named.stream().map(Version::getUploadId).toList();
  }

  public boolean hasFilesOf(QueryVersions other) {
    return own.getUploadId().equals(other.own.getUploadId())
        && namedUploadIds().equals(other.namedUploadIds());
  }

  public QueryEntry.Builder putInto(QueryEntry.Builder entry) {
    return entry.setVersion(own).clearNamed().addAllNamed(named).clearNamedBriefly();
  }

  /** The entry without the descriptions of its named versions, if it has several. */
  static QueryEntry abridged(QueryEntry entry) {
    if (entry.getNamedCount() < 2 || entry.getNamedBriefly()) {
      return entry;
    }
    QueryEntry.Builder brief = entry.toBuilder().clearNamed().setNamedBriefly(true);
    for (Version version : entry.getNamedList()) {
      brief.addNamed(
          Version.newBuilder()
              .setDocument(version.getDocument())
              .setNumber(version.getNumber())
              .setUploadId(version.getUploadId()));
    }
    return brief.build();
  }
}
