package io.spinecut.cluster.derive;

import io.spinecut.query.Query;
import java.util.List;

/** How a version is made from stored ones: as a {@link Derivation}, or by {@link Updating}. */
public sealed interface Recipe permits Derivation, Updating {
  /** Tells it from every recipe that could give another document. */
  List<Object> identity();

  /** Between them they name all that it reads. */
  List<Query> queries();
}
