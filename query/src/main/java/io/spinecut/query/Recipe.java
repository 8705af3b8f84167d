package io.spinecut.query;

import io.spinecut.query.engine.Messages;
import io.spinecut.query.engine.Plan;
import io.spinecut.query.engine.Shortcuts;
import io.spinecut.query.lower.Compiler;
import io.spinecut.query.model.Page;
import io.spinecut.query.plan.Wire;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Profile;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.IOException;
import java.util.function.Predicate;

/**
 * A plan, and the few bytes from which a worker makes the same one: the query's text, parameters
 * and form, the page, the answers that the document's profile gave the compiler, in the order it
 * asked, and the shortcuts.
 */
record Recipe(Plan plan, byte[] bytes) {
  /** Rises whenever the same recipe would give another plan, or a task's messages change. */
  private static final int ENGINE_VERSION = 7;

  static Recipe write(Query query, Profile profile, Layout layout, Page page) {
    ByteArrayOutputStream answers = new ByteArrayOutputStream();
    Profile recording =
        profile(question -> {
          boolean answer = question.test(profile);
          answers.write(answer ? 1 : 0);
          return answer;
        });
    Plan plan = query.plan(recording, layout, page);
    return new Recipe(
        plan,
        Messages.encode(out -> {
          Wire.writeLong(out, ENGINE_VERSION);
          Wire.writeString(out, query.text());
          Wire.writeBytes(out, query.parameters().bytes());
          out.writeBoolean(query.givesScalar());
          Wire.writeLong(out, page.offset());
          Wire.writeLong(out, page.limit());
          out.writeBoolean(page.whole());
          Wire.writeBytes(out, page.shelf() instanceof Shelf it ? it.address() : new byte[0]);
          Wire.writeBytes(out, answers.toByteArray());
          plan.shortcuts().write(out);
        }));
  }

  static Plan follow(DataInput in, Shelf.Opener shelves) throws IOException {
    if (Wire.readLong(in) != ENGINE_VERSION) {
      throw SpinecutException.unavailable(
          "ENGINE_MISMATCH", "this worker runs another version of the engine than the coordinator");
    }
    String text = Wire.readString(in);
    Parameters parameters = Parameters.fromBytes(Wire.readBytes(in));
    boolean scalar = in.readBoolean();
    Page page = new Page(Wire.readLong(in), Wire.readInt(in), in.readBoolean());
    byte[] shelf = Wire.readBytes(in);
    ByteArrayInputStream answers = new ByteArrayInputStream(Wire.readBytes(in));
    return new Plan(
        Compiler.compileAccepted(
            text, parameters, scalar, page.whole(), profile(_ -> answers.read() == 1)),
        shelf.length == 0 ? page : page.storingOn(shelves.open(shelf)),
        Shortcuts.read(in));
  }

  /** A profile that hands every question to one function. */
  private static Profile profile(Predicate<Predicate<Profile>> answerer) {
    return new Profile() {
      @Override
      public boolean mayOccur(LabelTest test) {
        return answerer.test(profile -> profile.mayOccur(test));
      }

      @Override
      public boolean mayHaveChildRows(LabelTest test) {
        return answerer.test(profile -> profile.mayHaveChildRows(test));
      }

      @Override
      public boolean mayBeNonNumeric(LabelTest test) {
        return answerer.test(profile -> profile.mayBeNonNumeric(test));
      }

      @Override
      public boolean mayHaveType(LabelTest test, JsonType type) {
        return answerer.test(profile -> profile.mayHaveType(test, type));
      }
    };
  }
}
