package io.spinecut.bench.scale;

/** An imagined cluster, with one worker on each machine. */
record Deployment(int machines, int coresEach) {
  private static final double CHUNK_GIGABYTES = (64 << 20) / 1e9;
  private static final int CHUNKS_PER_WORKER = 16;

  /** The measured run's query and shape, on a document of this size here. It has no time yet. */
  Run scale(Run measured, double gigabytes, double coldShare) {
    return new Run(
        Run.Use.CHECK,
        machines,
        machines * coresEach,
        measured.shape(),
        gigabytes,
        (int) Math.max(CHUNKS_PER_WORKER * machines, gigabytes / CHUNK_GIGABYTES),
        measured.query(),
        measured.supersteps(),
        gigabytes * 1e3 * coldShare,
        Double.NaN,
        Double.NaN);
  }
}
