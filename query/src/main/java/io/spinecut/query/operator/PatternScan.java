package io.spinecut.query.operator;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.regex.Effect;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Runs;
import io.spinecut.tree.Bits;
import io.spinecut.tree.Slice;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The wanted rows in whose joined text a pattern has a match. No text is ever joined. */
final class PatternScan extends TextScan<Effect, long[]> {
  private final Regex regex;

  PatternScan(Source source, Regex regex) {
    super("match below", regex.toString(), source, Effect.NONE);
    this.regex = regex;
  }

  @Override
  Effect summarizeText(Frame frame, long[] rows) {
    int[] listed = frame.scratch().ints();
    int count = Bits.list(rows, frame.scratch().rows(), listed);
    Texts texts = frame.get(source.values());
    Slice value = new Slice();
    var values =
        Arrays.stream(listed, 0, count)
            .mapToObj(row -> {
              texts.read(row, value);
              return value;
            });
    return regex.searcher().runs().effectOf(values.iterator());
  }

  @Override
  public long[] evaluate(Frame frame) {
    Scratch scratch = frame.scratch();
    long[] matching = scratch.emptyMask();
    long[] wanted = frame.among(frame.real(), source.wanted());
    if (scratch.isEmpty(wanted)) {
      return matching;
    }
    int hole = frame.shape().hole();
    long[] visited = scratch.or(wanted, textRows(frame));
    if (hole >= 0) {
      Bits.set(visited, hole);
    }
    int[] ends = frame.shape().ends();
    Texts texts = frame.get(source.values());
    Slice value = new Slice();
    Runs runs = regex.searcher().runs();
    int[] openRows = scratch.ints();
    List<Runs.Run> open = new ArrayList<>();
    for (int row = scratch.next(visited, 0); ; row = scratch.next(visited, row + 1)) {
      while (!open.isEmpty() && (row < 0 || ends[openRows[open.size() - 1]] <= row)) {
        if (runs.end(open.removeLast())) {
          Bits.set(matching, openRows[open.size()]);
        }
      }
      if (row < 0) {
        return matching;
      } else if (row == hole) {
        runs.read(frame.boundary(this).inside().before());
      } else if (Bits.get(wanted, row)) {
        openRows[open.size()] = row;
        open.add(runs.start());
      } else if (!open.isEmpty() && !runs.isIdle()) {
        texts.read(row, value);
        runs.read(value);
      }
    }
  }

  @Override
  Effect append(Effect left, Effect right) {
    return left.then(right);
  }

  @Override
  void writeText(Effect effect, DataOutput out) throws IOException {
    effect.write(out);
  }

  @Override
  Effect readText(DataInput in) throws IOException {
    return Effect.read(in);
  }
}
