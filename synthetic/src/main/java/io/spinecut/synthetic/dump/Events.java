package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.TextBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Held out. JSON Lines: a compute cluster's log, in which each kind of event has other fields, some
 * keys hold spaces, and a counter's value is a number, a string of digits or null.
 */
public final class Events extends Model<Events.Event> {
  public static final int HOSTS = 300;
  public static final int STAGES = 2_000;

  public enum Kind {
    TASK_START,
    TASK_END,
    ENVIRONMENT
  }

  /** Only the end of a task has a running time, a failure or counters. */
  public record Event(
      Kind kind,
      long task,
      int stage,
      int host,
      long time,
      int runMillis,
      double load,
      Prose failure,
      List<Counter> counters) {}

  /**
   * @param value -1 for null
   */
  public record Counter(int id, int value, boolean quoted) {}

  public Events() {
    super(Frame.LINES);
  }

  @Override
  Event draw(Dice dice, long item, int room, double progress) {
    Kind kind =
        dice.chance(2e-4) ? Kind.ENVIRONMENT : dice.chance(0.5) ? Kind.TASK_START : Kind.TASK_END;
    boolean ends = kind == Kind.TASK_END;
    List<Counter> counters = new ArrayList<>();
    for (int id = ends ? dice.below(4) : 12; id < 12; id += 1 + dice.below(5)) {
      counters.add(
          new Counter(id, dice.chance(0.05) ? -1 : dice.heavyTail(100, 1 << 30), dice.chance(0.3)));
    }
    return new Event(
        kind,
        dice.id(),
        Math.min(STAGES - 1, (int) (progress * STAGES) + dice.skewed(20, 3)),
        dice.below(HOSTS),
        1_532_512_550_000L + 7 * item + dice.below(50),
        ends ? dice.heavyTail(40, 3_000_000) : 0,
        8 * dice.fraction(),
        ends && dice.chance(0.15) ? dice.prose(10, 60) : Prose.NONE,
        counters);
  }

  @Override
  void write(Event event, TextBuffer out) {
    if (event.kind() == Kind.ENVIRONMENT) {
      writeEnvironment(event, out);
      return;
    }
    boolean ends = event.kind() == Kind.TASK_END;
    out.ascii(ends ? "{\"Event\":\"TaskEnd" : "{\"Event\":\"TaskStart");
    out.ascii("\",\"Stage ID\":")
        .natural(event.stage())
        .ascii(",\"Timestamp\":")
        .natural(event.time());
    out.ascii(",\"Info\":{\"Task\":").natural(event.task()).ascii(",\"Trace\":\"");
    uuid(event.task(), out).ascii("\",\"Host\":\"host-").natural(event.host());
    out.ascii("\",\"Speculative\":false,\"Log Urls\":{}}");
    if (ends) {
      out.ascii(",\"Failure\":");
      if (event.failure().exists()) {
        event.failure().write(Prose.Style.JSON, out.ascii("{\"Message\":\"")).ascii("\"}");
      } else {
        out.ascii("null");
      }
      out.ascii(",\"Metrics\":{\"RunTime\":").natural(event.runMillis());
      out.ascii(",\"Load\":").shortest(event.load()).ascii("},\"Counters\":[");
      writeCounters(event.counters(), out);
    }
    out.character('}');
  }

  private static void writeCounters(List<Counter> counters, TextBuffer out) {
    String before = "{\"ID\":";
    for (Counter counter : counters) {
      String quote = counter.quoted() ? "\"" : "";
      out.ascii(before).natural(counter.id()).ascii(",\"Value\":");
      if (counter.value() < 0) {
        out.ascii("null");
      } else {
        out.ascii(quote).natural(counter.value()).ascii(quote);
      }
      before = "},{\"ID\":";
    }
    out.ascii("}]");
  }

  private static void writeEnvironment(Event event, TextBuffer out) {
    String before = "{\"Event\":\"Environment\",\"Properties\":{\"job.";
    for (int word = 200 + event.host() % 7; word < 6_000; word += 7) {
      out.reserve()
          .ascii(before)
          .ascii(Vocabulary.WORDS.get(word))
          .ascii("\":\"")
          .natural(word * 31L % 1_000);
      before = "\",\"job.";
    }
    out.ascii("\"}}");
  }
}
