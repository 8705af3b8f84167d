package io.spinecut.query.operator.text;

import io.spinecut.query.column.Joined;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.regex.Effect;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Runs;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The wanted rows in whose joined text a pattern has a match. No text is joined across tiles. */
final class PatternScan extends TextScan<Effect, long[]> {
  private final Regex regex;

  PatternScan(Source source, Regex regex) {
    super("match below", regex.toString(), source, Effect.NONE);
    this.regex = regex;
  }

  @Override
  Effect summarizeText(Frame frame, long[] rows) {
    if (frame.scratch().isEmpty(rows)) {
      return Effect.NONE;
    }
    Slice text = join(frame, rows).slice(0, frame.scratch().rows(), new Slice());
    return regex.searcher().runs().effectOf(text);
  }

  @Override
  Function<Slice, Effect> ofJoinedText() {
    return text -> regex.searcher().runs().effectOf(text);
  }

  @Override
  boolean readsFoldedText(Frame frame) {
    return source.isWhole() && areApart(frame);
  }

  @Override
  long[] nowhere(Scratch scratch) {
    return scratch.none();
  }

  @Override
  long[] onWanted(Frame frame) {
    Scratch scratch = frame.scratch();
    long[] matching = scratch.emptyMask();
    long[] wanted = frame.among(frame.real(), source.wanted());
    if (scratch.isEmpty(wanted)) {
      return matching;
    }
    if (isFolded(frame) && readsFoldedText(frame)) {
      source
          .change()
          .apply(new SubtreeValues(frame, scratch.copy(wanted), new byte[0], !regex.looksAround()))
          .retain(regex, wanted);
      return wanted;
    }
    long[] holders = textRows(frame);
    Runs runs = regex.searcher().runs();
    // A row with no text below it is like any other such, however many a spine has.
    long[] filled =
        scratch.or(
            frame.shape().seeing(Axis.DESCENDANT, holders),
            frame
                .shape()
                .seeingBeyond(
                    Axis.DESCENDANT,
                    false,
                    !Effect.NONE.equals(frame.boundary(this).inside().before())));
    if (runs.end(runs.start())) {
      Bits.andNot(wanted, filled, matching, scratch.rows());
    }
    Bits.and(wanted, filled, wanted, scratch.rows());
    int hole = frame.shape().hole();
    long[] visited = hole < 0 ? wanted : scratch.or(wanted, scratch.only(hole));
    int[] ends = frame.shape().ends();
    Joined joined = join(frame, holders);
    Slice text = new Slice();
    int[] openRows = scratch.ints();
    List<Runs.Run> open = new ArrayList<>();
    int unread = 0;
    for (int row = scratch.next(visited, 0); ; row = scratch.next(visited, row + 1)) {
      while (!open.isEmpty() && (row < 0 || ends[openRows[open.size() - 1]] <= row)) {
        int end = ends[openRows[open.size() - 1]];
        runs.read(joined.slice(unread, end, text));
        unread = end;
        if (runs.end(open.removeLast())) {
          Bits.set(matching, openRows[open.size()]);
        }
      }
      if (row < 0) {
        return matching;
      }
      runs.read(joined.slice(unread, row, text));
      unread = row;
      if (row == hole) {
        runs.read(frame.boundary(this).inside().before());
      } else {
        openRows[open.size()] = row;
        open.add(runs.start());
      }
    }
  }

  private Joined join(Frame frame, long[] rows) {
    Texts texts = frame.get(source.values());
    return texts.joinAtOnce(rows, -1, 0) instanceof Joined all
        ? all
        : Joined.oneByOne(frame.scratch(), rows, texts::read, Long.MAX_VALUE);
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
