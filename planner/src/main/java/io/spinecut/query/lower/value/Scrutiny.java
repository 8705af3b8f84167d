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
 * Where a plan takes the care for which none has room everywhere. A query comes to it once a check
 * has failed there that is {@linkplain Output.Doubt in doubt}.
 *
 * @param join if not 0, the plan has only that join's checks, on the items that it pairs
 * @param tests those that read whole values only behind every guard, in ascending order
 */
public record Scrutiny(int join, List<Integer> tests) {
  public static final Scrutiny NONE = new Scrutiny(0, List.of());

  public Scrutiny ofJoin(int number) {
    return new Scrutiny(number, tests);
  }

  public Scrutiny withTests(Collection<Integer> more) {
    return new Scrutiny(
        0, Stream.concat(tests.stream(), more.stream()).distinct().sorted().toList());
  }

  public void write(DataOutput out) throws IOException {
    Wire.writeLong(out, join);
    Wire.writeLong(out, tests.size());
    for (int test : tests) {
      Wire.writeLong(out, test);
    }
  }

  public static Scrutiny read(DataInput in) throws IOException {
    int join = Wire.readInt(in);
    Integer[] tests = new Integer[Wire.readInt(in)];
    for (int at = 0; at < tests.length; at++) {
      tests[at] = Wire.readInt(in);
    }
    return new Scrutiny(join, List.of(tests));
  }
}
