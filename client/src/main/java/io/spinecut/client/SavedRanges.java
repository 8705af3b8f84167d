package io.spinecut.client;

import java.util.ArrayList;
import java.util.List;

/** A coordinator's account of an upload. */
record SavedRanges(JsonObject json) {
  /** Stands for the source's end. */
  static final long END = Long.MAX_VALUE;

  record Range(long start, long end) {}

  String upload() {
    return json.text("upload");
  }

  boolean committed() {
    return json.text("state").equals("committed");
  }

  /** Whether more must be sent. */
  boolean open() {
    return json.text("state").equals("open");
  }

  boolean splittable() {
    return json.flag("splittable");
  }

  long activity() {
    return json.count("activity");
  }

  /** Where the last saved range ends. */
  long bytes() {
    return json.objects("saved").stream().mapToLong(range -> range.number("end")).max().orElse(0);
  }

  /** How much is saved, in all ranges. */
  long total() {
    return json.objects("saved").stream()
        .mapToLong(it -> it.number("end") - it.number("start"))
        .sum();
  }

  private List<Range> saved() {
    return json.objects("saved").stream()
        .map(range ->
            new Range(range.number("start"), range.has("ending") ? END : range.number("end")))
        .toList();
  }

  /** Where to go on with a range: after the last of it that is saved. */
  long resumePoint(Range wanted) {
    long point = open() ? wanted.start : END;
    for (JsonObject range : json.objects("saved")) {
      // An error may come of a wrong guess, so it says nothing of the ranges after it.
      boolean reaches = range.number("end") > wanted.start || !endsInError(range);
      if (reaches && range.number("start") < wanted.end) {
        point = Math.max(point, range.has("ending") ? END : range.number("end"));
      }
    }
    return point;
  }

  private static boolean endsInError(JsonObject range) {
    return range.optionalText("ending").orElse("").equals("error");
  }

  List<Range> gaps() {
    List<Range> gaps = new ArrayList<>();
    long position = open() ? 0 : END;
    for (Range range : saved()) {
      if (range.start > position) {
        gaps.add(new Range(position, range.start));
      }
      position = Math.max(position, range.end);
    }
    if (position != END) {
      gaps.add(new Range(position, END));
    }
    return gaps;
  }
}
