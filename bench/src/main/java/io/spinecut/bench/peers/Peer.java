package io.spinecut.bench.peers;

import java.util.List;
import java.util.Optional;

/** Another engine, holding one document. */
interface Peer extends AutoCloseable {
  /** The ways to write each query for this engine that are fit for the document. */
  List<Formulation> formulations();

  /** The query's one value as text, or nothing if it was stopped at the time limit. */
  Optional<String> run(String query, int limitSeconds);

  @Override
  void close();
}
