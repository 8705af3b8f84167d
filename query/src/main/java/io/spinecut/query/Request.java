package io.spinecut.query;

import io.spinecut.query.analyze.NameSearch;
import io.spinecut.query.logical.PlanReader;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.Compiler;
import io.spinecut.query.lower.function.TimeZones;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.ExactChecks;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.lower.value.SetPlan;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Output;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Profile;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that lowering needs to know, bar its questions about the document and the arguments.
 *
 * @param search null if the query can't be misread
 */
record Request(
    Program plan,
    AnswerForm answer,
    SetPlan sets,
    Guarding guarding,
    ExactChecks exactChecks,
    @Nullable NameSearch search) {
  Output lower(Profile profile, Arguments arguments) {
    Output output = Compiler.lower(plan, answer, sets, guarding, exactChecks, profile, arguments);
    if (search == null) {
      return output;
    }
    List<Output.Check> checks = new ArrayList<>(List.of(search.check()));
    checks.addAll(output.checks());
    return new Output(output.result(), checks, output.expanded(), output.speculative());
  }

  void write(DataOutput out) throws IOException {
    PlanWriter.write(plan, out, _ -> {});
    Wire.writeString(out, TimeZones.editionFor(plan));
    out.writeByte(answer.ordinal());
    out.writeByte(sets.ordinal());
    out.writeByte(guarding.ordinal());
    exactChecks.write(out);
    out.writeBoolean(search != null);
    if (search != null) {
      search.write(out);
    }
  }

  static Request read(DataInput in) throws IOException {
    Program plan = PlanReader.read(in);
    String theirs = Wire.readString(in);
    if (!theirs.isEmpty() && !theirs.equals(TimeZones.editionFor(plan))) {
      throw SpinecutException.unavailable(
          "ENGINE_MISMATCH",
          "this worker's JDK has the time zones of %s, and the coordinator's those of %s: give all nodes one JDK"
              .formatted(TimeZones.editionFor(plan), theirs));
    }
    return new Request(
        plan,
        AnswerForm.values()[in.readByte()],
        SetPlan.values()[in.readByte()],
        Guarding.values()[in.readByte()],
        ExactChecks.read(in),
        in.readBoolean() ? NameSearch.read(in) : null);
  }
}
