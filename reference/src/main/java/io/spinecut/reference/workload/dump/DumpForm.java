package io.spinecut.reference.workload.dump;

import io.spinecut.reference.workload.Form;
import io.spinecut.synthetic.dump.DumpSchema;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A form of query on one schema, such as C1. */
public record DumpForm(DumpSchema schema, int number, Topic topic) implements Form {
  /** What an analyst is after. */
  public enum Topic {
    FILTER,
    LOOK_UP,
    UNDER_ANCESTORS,
    PATH_FOLD,
    SUBTREE_FOLD,
    GROUP,
    TEXT_SEARCH,
    /** Outside the busy hour, where this form alone would decide a comparison with release 0.1. */
    WINDOW;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  private static final double TEXT_SEARCH_SHARE = 0.1;

  /** A schema's forms, from the most popular down. The order is frozen: see the journal. */
  public static List<DumpForm> of(DumpSchema schema) {
    String forms =
        switch (schema) {
          case THREADS -> "11F 1U 2P 8L 4U 5S 9G 7P 6F 3P 10T";
          case WIKI -> "1F 4L 2S 5F 6G 7U 3T";
          case COMMENTS -> "1F 6L 2F 3F 7G 4G 8F 5T";
          case MAP -> "1F 2L 3U 5G 4S 6T";
          case COMMITS -> "1U 2P 4L 6F 5S 7G 8T 3W";
          case POSTS -> "1F 2L 3F 5G 4F 7F 6T";
          case ENTITIES -> "1F 3L 2F 4F 6G 5G 8F 7T";
          case CLADES -> "3P 1F 4U 2L 5S 6G 7T";
          case EVENTS -> "1F 2L 3F 4G 6F 5T";
          case PLANS -> "1F 3U 4P 2L 5S 6G 7T";
        };
    return Stream.of(forms.split(" ", -1)).map(form -> parse(schema, form)).toList();
  }

  /** A number, and the topic's initial. */
  private static DumpForm parse(DumpSchema schema, String form) {
    int last = form.length() - 1;
    Topic topic =
        Stream.of(Topic.values())
            .filter(each -> each.name().charAt(0) == form.charAt(last))
            .findFirst()
            .orElseThrow();
    return new DumpForm(schema, Integer.parseInt(form, 0, last, 10), topic);
  }

  /**
   * Its share of the queries on its schema: a tenth search text, and the rest follow Zipf's law.
   */
  public double share() {
    if (searchesText() || topic == Topic.WINDOW) {
      return searchesText() ? TEXT_SEARCH_SHARE : 0;
    }
    List<DumpForm> ranked =
        of(schema).stream().filter(form -> form.topic.compareTo(Topic.TEXT_SEARCH) < 0).toList();
    double all = IntStream.rangeClosed(1, ranked.size()).mapToDouble(rank -> 1.0 / rank).sum();
    return (1 - TEXT_SEARCH_SHARE) / (ranked.indexOf(this) + 1) / all;
  }

  @Override
  public String name() {
    return schema.letter() + Integer.toString(number);
  }

  @Override
  public boolean searchesText() {
    return topic == Topic.TEXT_SEARCH;
  }

  @Override
  public String toString() {
    return name();
  }
}
