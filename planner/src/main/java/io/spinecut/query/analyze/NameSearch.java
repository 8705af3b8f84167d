package io.spinecut.query.analyze;

import io.spinecut.query.column.Texts;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Output;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The names that decide whether a query has a {@link Misreading}: JSON keys, or XML names with
 * other prefixes. The first pass looks for them.
 */
public record NameSearch(List<LabelTest> tests) {
  /** Attached to a query's arguments: the cause and the rewrite of its first misreading, or "". */
  public interface Verdict {
    String on(Vocabulary.Found found);
  }

  public static NameSearch of(List<Misreading> misreadings) {
    Set<LabelTest> tests = new LinkedHashSet<>();
    misreadings.forEach(it -> tests.addAll(it.tests()));
    return new NameSearch(List.copyOf(tests));
  }

  /** The check that refuses the query. */
  public Output.Check check() {
    Vocabulary vocabulary = new Vocabulary(tests, tests.stream().anyMatch(it -> it.name() == null));
    Operator<Texts> message =
        Operator.local(
            "misreading",
            List.of(),
            List.of(vocabulary),
            frame -> {
              String verdict = frame.arguments().attached(Verdict.class).on(frame.get(vocabulary));
              return Texts.constant(frame.scratch(), verdict.getBytes(StandardCharsets.UTF_8));
            });
    Operator<long[]> failing = Strings.test("not empty", message, text -> text.length() > 0);
    return new Output.Check(
        failing,
        Field.of(new Field.StringCase(failing, message)),
        "MISLEADING_PATH",
        (cell, _) -> ((Answer.Atom) cell).text(),
        Output.Doubt.NONE);
  }

  public void write(DataOutput out) throws IOException {
    Wire.writeLong(out, tests.size());
    for (LabelTest test : tests) {
      out.writeBoolean(test.name() != null);
      if (test.refinement() instanceof Prefixes.Others others) {
        out.writeByte(others.kind().ordinal());
        Wire.writeString(out, others.prefix());
        Wire.writeString(out, Objects.toString(others.local(), ""));
      } else {
        Wire.writeString(out, Objects.requireNonNull(test.name()));
      }
    }
  }

  public static NameSearch read(DataInput in) throws IOException {
    List<LabelTest> tests = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      if (in.readBoolean()) {
        tests.add(LabelTest.named(NodeKind.ELEMENT, Wire.readString(in)));
      } else {
        NodeKind kind = NodeKind.values()[in.readByte()];
        String prefix = Wire.readString(in);
        String local = Wire.readString(in);
        tests.add(new Prefixes.Others(kind, prefix, local.isEmpty() ? null : local).toTest());
      }
    }
    return new NameSearch(List.copyOf(tests));
  }
}
