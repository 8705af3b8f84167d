package io.spinecut.tree;

/**
 * What a query's {@code doc} or {@code collection} asks for.
 *
 * @param name a {@link NameGlob} for a collection
 * @param version may be {@link #LATEST}, as it is for a collection
 */
public record DocumentName(String name, long version, boolean isCollection) {
  public static final long LATEST = 0;

  public static DocumentName collection(String glob) {
    return new DocumentName(glob, LATEST, true);
  }

  public boolean matches(String document) {
    return isCollection ? NameGlob.matches(name, document) : name.equals(document);
  }

  @Override
  public String toString() {
    return (isCollection ? "collection('" : "doc('")
        + name
        + (version == LATEST ? "')" : "', " + version + ")");
  }
}
