package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import java.util.Optional;

/**
 * The name of the hidden document that holds one build of a projection. No user can give it, and it
 * sorts after all that they can.
 *
 * @param version of the document, which the build is a copy of
 */
public record ProjectionName(String document, String id, long version) {
  private static final String MARK = "~";

  static ProjectionName of(ProjectionEntry built) {
    return new ProjectionName(built.getDocument(), built.getId(), built.getSourceVersion());
  }

  public static boolean isHidden(String name) {
    return name.startsWith(MARK);
  }

  public static Optional<ProjectionName> parse(String name) {
    return Optional.of(name)
        .filter(ProjectionName::isHidden)
        .map(it -> it.split(MARK, -1))
        .map(parts -> new ProjectionName(parts[1], parts[2], Long.parseLong(parts[3])));
  }

  /** What the names of all builds of a document's projections begin with. */
  static String prefixOf(String document) {
    return MARK + document + MARK;
  }

  /** The document whose rights apply to a name. */
  public static String ownerOf(String name) {
    return parse(name).map(ProjectionName::document).orElse(name);
  }

  @Override
  public String toString() {
    return prefixOf(document) + id + MARK + version;
  }
}
