package io.spinecut.bench.load;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.Form;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.SequencedMap;

/**
 * Draws the arrivals of a busy hour before it starts: Poisson in time, Zipf over documents, and by
 * each one's mix over forms.
 */
public final class Schedule {
  /** At four queries a second a fault could meet none, so these many arrive around each. */
  private static final int WITNESSES = 6;

  private static final double WITNESS_GAP_SECONDS = 0.02;

  private final List<Specimen> byPopularity;
  private final BusyHourOptions options;
  private final QuerySupply supply;
  private final Random random;

  Schedule(List<Specimen> byPopularity, BusyHourOptions options, long seed) {
    this(byPopularity, options, seed, new QuerySupply(seed));
  }

  Schedule(List<Specimen> byPopularity, BusyHourOptions options, long seed, QuerySupply supply) {
    this.byPopularity = byPopularity;
    this.options = options;
    this.supply = supply;
    this.random = new Random(seed);
  }

  /** One query of each form on each document. */
  List<Arrival> oneOfEach() {
    List<Arrival> arrivals = new ArrayList<>();
    for (Specimen specimen : byPopularity) {
      for (Form form : mix(specimen).keySet()) {
        arrivals.add(new Arrival(0, specimen, supply.next(specimen, form)));
      }
    }
    return arrivals;
  }

  /** In order of time. */
  List<Arrival> draw() {
    List<Arrival> arrivals = poisson(options.rate, 0, options.endTime());
    if (options.burst) {
      int end = options.seconds + BusyHourOptions.BURST_SECONDS;
      arrivals.addAll(poisson(BusyHourOptions.BURST_RATE, options.seconds, end));
    }
    for (int fault = 0; fault < options.faults.size(); fault++) {
      for (int i = 0; i < WITNESSES; i++) {
        arrivals.add(arrival(options.faultTime(fault) + (i - 1) * WITNESS_GAP_SECONDS));
      }
    }
    arrivals.sort(Comparator.comparingDouble(Arrival::time));
    return arrivals;
  }

  private List<Arrival> poisson(double rate, double from, double to) {
    List<Arrival> arrivals = new ArrayList<>();
    double time = from + random.nextExponential() / rate;
    for (; time < to; time += random.nextExponential() / rate) {
      arrivals.add(arrival(time));
    }
    return arrivals;
  }

  private Arrival arrival(double time) {
    Specimen specimen = byPopularity.get(zipfRank(random, byPopularity.size()));
    SequencedMap<Form, Double> mix = mix(specimen);
    double left = random.nextDouble(mix.values().stream().mapToDouble(Double::doubleValue).sum());
    while (mix.size() > 1 && left >= mix.firstEntry().getValue()) {
      left -= mix.pollFirstEntry().getValue();
    }
    return new Arrival(time, specimen, supply.next(specimen, mix.firstEntry().getKey()));
  }

  /** Rank r, from 0, in proportion to 1 / (r + 1). */
  public static int zipfRank(Random random, int ranks) {
    while (true) {
      int rank = random.nextInt(ranks);
      if (random.nextInt(rank + 1) == 0) {
        return rank;
      }
    }
  }

  private SequencedMap<Form, Double> mix(Specimen specimen) {
    SequencedMap<Form, Double> mix = new LinkedHashMap<>(specimen.workload().mix());
    if (options.classes != null) {
      mix.keySet().retainAll(options.classes);
    }
    return mix;
  }
}
