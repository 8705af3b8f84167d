package io.spinecut.bench.load;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.synthetic.SyntheticDocument;
import java.util.List;

/** The plain mix's documents and arrivals, for a benchmark that plays them without a cluster. */
public final class StandardHour {
  /** When the burst starts. */
  public static final int CALM_SECONDS = BusyHourOptions.DEFAULT_SECONDS;

  private StandardHour() {}

  /** In order of popularity. */
  public static List<SyntheticDocument> documents(long largestBytes, long seed) {
    return BusyHour.plainDocuments(largestBytes, seed);
  }

  /** A minute at the usual rate, the burst, and the time to drain it. */
  public static List<Arrival> arrivals(List<Specimen> byPopularity, long seed) {
    BusyHourOptions options = new BusyHourOptions();
    options.burst = true;
    return new Schedule(byPopularity, options, seed).draw();
  }
}
