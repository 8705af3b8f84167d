package io.spinecut.cluster.exchange;

/** The catalog write that ties a query's ID to its version, which must come before any exchange. */
public interface Pin {
  /** For a query that has no ID, and whose caller holds the version. */
  Pin NOT_NEEDED =
      new Pin() {
        @Override
        public void request() {}

        @Override
        public void await() {}
      };

  /** Asks for it without waiting. */
  void request();

  /** Returns once it is made, or throws if the query has been stopped. */
  void await();
}
