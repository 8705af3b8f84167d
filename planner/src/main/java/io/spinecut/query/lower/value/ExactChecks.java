package io.spinecut.query.lower.value;

import io.spinecut.query.physical.Output;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The join and the tests that a plan checks exactly, which would cost too much everywhere. A query
 * adds one after a check there has failed that is {@linkplain Output.Doubt in doubt}.
 *
 * @param join if not 0, the plan has only that join's checks, on the items that it pairs
 * @param tests those that read whole values only behind every guard, in ascending order
 */
public record ExactChecks(int join, List<Integer> tests) {
  public static final ExactChecks NONE = new ExactChecks(0, List.of());

  public ExactChecks ofJoin(int number) {
    return new ExactChecks(number, tests);
  }

  public ExactChecks withTests(Collection<Integer> more) {
    return new ExactChecks(
        0, Stream.concat(tests.stream(), more.stream()).distinct().sorted().toList());
  }

  public void write(DataOutput out) throws IOException {
    Wire.writeLong(out, join);
    Wire.writeLong(out, tests.size());
    for (int test : tests) {
      Wire.writeLong(out, test);
    }
  }

  public static ExactChecks read(DataInput in) throws IOException {
    int join = Wire.readInt(in);
    Integer[] tests = new Integer[Wire.readInt(in)];
    for (int at = 0; at < tests.length; at++) {
      tests[at] = Wire.readInt(in);
    }
    return new ExactChecks(join, List.of(tests));
  }
}
