package io.spinecut.query.column;

import io.spinecut.query.kernel.Relation;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.format.v3.ClockForm;
import java.util.Objects;

/**
 * Stored numbers that stand in for some strings. Equal strings of one form have equal numbers.
 * Integers and timestamps are equal only then, and timestamps are also in their numbers' order.
 */
public record Surrogates(Form form, Numbers numbers) {
  /** The code and the decimals of a {@link ClockForm}, or one of the constants. */
  public record Form(long code, int decimals) {
    static final Form INTEGERS = new Form(0, -1);
    static final Form LENGTHS = new Form(1, -1);

    static Form of(Timestamps stored) {
      Slice text = stored.earliest();
      ClockForm clock =
          Objects.requireNonNull(ClockForm.of(text.bytes(), text.start(), text.end()));
      return new Form(clock.code(), clock.scale());
    }
  }

  /** Whether the numbers stand in a relation just where the strings do. */
  public boolean decide(Relation relation, Surrogates other) {
    return form.equals(other.form)
        && !form.equals(Form.LENGTHS)
        && (relation.holds(-1) == relation.holds(1) || !form.equals(Form.INTEGERS));
  }
}
