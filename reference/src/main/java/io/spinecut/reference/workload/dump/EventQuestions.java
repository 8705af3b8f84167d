package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Events;

/** V1 to V6, on a cluster's log. Held out. */
final class EventQuestions extends Questions<Events.Event> {
  private final Thresholds byRunTime = tally(new Thresholds(500));
  private final Samples hosts = tally(new Samples(""));
  private final Cells runTimeByStage = tally(Cells.sums(VARIANTS));
  private final Thresholds hostsByLoad = tally(new Thresholds(6_000, Events.HOSTS, Cells::sums));
  private final WordCounts words = tally(new WordCounts());
  private final Thresholds byCounter = tally(new Thresholds(1_000));

  @Override
  void define() {
    form(1, "count(/json/_[Event = 'TaskEnd'][Metrics/RunTime > ?])", byRunTime);
    form(2, "string(/json/_/Info[Task = ?]/Host)", hosts);
    form(3, "sum(/json/_[*[name() = 'Stage ID'] = ?]/Metrics/RunTime)", 0, runTimeByStage::get);
    form(
        4,
        v ->
            with(
                topGroups("/json/_[Metrics/Load > ?]", "$n/Info/Host"),
                text(hostsByLoad.base() + v, 3)),
        v -> topRows(hostsByLoad, v, host -> "host-" + host));
    form(5, "count(/json/_[contains(Failure/Message, '?')])", words);
    form(6, "count(//Counters/_[ID = 3][Value > ?])", byCounter);
  }

  @Override
  void add(Events.Event event) {
    if (event.kind() != Events.Kind.ENVIRONMENT) {
      hosts.offer(event.task(), () -> "host-" + event.host());
    }
    if (event.kind() == Events.Kind.TASK_END) {
      byRunTime.count(event.runMillis());
      runTimeByStage.add(event.stage(), event.runMillis());
      hostsByLoad.add(event.host(), ceiling(event.load(), 1_000), 1);
      words.add(event.failure());
      event
          .counters()
          .forEach(counter -> byCounter.add(0, counter.value(), counter.id() == 3 ? 1 : 0));
    }
  }
}
