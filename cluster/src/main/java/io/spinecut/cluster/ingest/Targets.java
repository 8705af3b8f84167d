package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.JsonType;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the element that an append's query selects. */
public interface Targets {
  /** An element, by its position and its depth. */
  record Element(long position, long depth) {}

  /** Throws unless the query selects just one element. */
  Element select(String user, Version version, String query);

  /** The value of an attribute that the element has, or else its nearest ancestor; or "". */
  String inherited(String user, Version version, String query, String name);

  /** The JSON types under each key of the objects in the array that the query selects. */
  Map<String, Set<JsonType>> memberTypes(String user, Version version, String query);

  /** Some of the distinct strings under one such key: all of them, if there are no more. */
  List<String> memberStrings(String user, Version version, String query, String key, int most);
}
