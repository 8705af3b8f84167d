package io.spinecut.query;

import io.spinecut.query.engine.Plan;
import io.spinecut.query.engine.Shortcuts;
import io.spinecut.query.engine.WantedRows;
import io.spinecut.query.logical.LiteralSet;
import io.spinecut.query.lower.DeepStack;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.RunShelf;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Profile;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * The plan of a form of query on one version, and the few bytes from which a worker makes the same:
 * whether it is deep, the {@link Request}, the {@link ProfileAnswers}, the page and the shortcuts.
 * A worker keeps the plan by those bytes, and binds it to each query's arguments, which follow
 * them.
 */
record Recipe(Plan plan, Guarding guarding, byte[] shared) {
  /** Rises whenever the same recipe would give another plan, or a task's messages change. */
  private static final int ENGINE_VERSION = 30;

  private static final int NUMBER = 0;
  private static final int STRING = 1;
  private static final int LIST = 2;

  /**
   * @param columns of a table, which has the same ones on every document
   */
  static Recipe of(
      Request request,
      List<String> columns,
      Profile profile,
      Layout layout,
      WantedRows rows,
      Arguments arguments) {
    ByteWriter answers = new ByteWriter();
    Profile asked = ProfileAnswers.recording(profile, layout.depth(), answers);
    Plan plan = new Plan(request.lower(asked, arguments).withColumns(columns), rows, asked, layout);
    return new Recipe(
        plan,
        request.guarding(),
        Wire.encode(out -> {
          out.writeBoolean(DeepStack.isNeededFor(request.plan()));
          request.write(out);
          Wire.writeBytes(out, answers.toArray());
          rows.write(out);
          plan.shortcuts().write(out);
        }));
  }

  /**
   * What workers are sent for one query. They keep tile summaries by these bytes.
   *
   * @param layout tells versions apart, since they may share a chunk and have other summaries of it
   */
  byte[] bytes(long layout, Arguments arguments, byte[] shelf) {
    return Wire.encode(out -> {
      Wire.writeLong(out, ENGINE_VERSION);
      out.writeLong(layout);
      Wire.writeBytes(out, shared);
      Wire.writeBytes(out, shelf);
      writeValues(arguments.values(), out);
    });
  }

  /**
   * The same without the shortcuts, which an append may change. It settles the plan's operators.
   */
  byte[] question(Arguments arguments) {
    return Wire.encode(out -> {
      Wire.writeLong(out, ENGINE_VERSION);
      Wire.writeBytes(
          out, Arrays.copyOf(shared, shared.length - Wire.encode(plan.shortcuts()::write).length));
      writeValues(arguments.values(), out);
    });
  }

  static Plan follow(DataInput in, KeptPlans<ByteBuffer, Plan> kept, Shelf.Opener shelves)
      throws IOException {
    if (Wire.readLong(in) != ENGINE_VERSION) {
      throw SpinecutException.unavailable(
          "ENGINE_MISMATCH", "this worker runs another version of the engine than the coordinator");
    }
    var _ = in.readLong();
    byte[] shared = Wire.readBytes(in);
    byte[] shelf = Wire.readBytes(in);
    Arguments arguments = new Arguments(readValues(in));
    Plan plan = kept.get(ByteBuffer.wrap(shared), arguments, () -> plan(shared, arguments));
    return plan.bind(
        shelf.length == 0 ? arguments : arguments.with(RunShelf.or(shelves).open(shelf)));
  }

  private static Plan plan(byte[] shared, Arguments arguments) {
    byte[] rest = Arrays.copyOfRange(shared, 1, shared.length);
    return DeepStack.run(shared[0] != 0, () -> Wire.decode(rest, in -> plan(in, arguments)));
  }

  private static Plan plan(DataInput in, Arguments arguments) throws IOException {
    Request request = Request.read(in);
    Profile profile = ProfileAnswers.replaying(Wire.readBytes(in));
    return new Plan(
        request.lower(profile, arguments), WantedRows.read(in), profile, Shortcuts.read(in));
  }

  private static void writeValues(Collection<?> values, DataOutput out) throws IOException {
    Wire.writeLong(out, values.size());
    for (Object value : values) {
      switch (value) {
        case BigDecimal number -> {
          out.writeByte(NUMBER);
          Wire.writeNumber(out, number);
        }
        case LiteralSet set -> {
          out.writeByte(LIST);
          Wire.writeString(out, set.name());
          writeValues(set.members(), out);
        }
        default -> {
          out.writeByte(STRING);
          Wire.writeString(out, (String) value);
        }
      }
    }
  }

  private static List<Object> readValues(DataInput in) throws IOException {
    List<Object> values = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      values.add(
          switch (in.readByte()) {
            case NUMBER -> Wire.readNumber(in);
            case LIST -> new LiteralSet(Wire.readString(in), readValues(in));
            default -> Wire.readString(in);
          });
    }
    return values;
  }
}
