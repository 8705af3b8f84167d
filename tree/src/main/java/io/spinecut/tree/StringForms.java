package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.Arrays;

/**
 * The {@linkplain StringKind kinds} that some strings may have, and for each whether they all share
 * one regular form. It is immutable.
 */
@SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the format.
public final class StringForms {
  private static final int KINDS = StringKind.NUMBER.ordinal() + 1;
  private static final int ABSENT = StringKind.BLANK.form();
  private static final int MIXED = StringKind.NUMBER.form();

  public static final StringForms NONE = filled(ABSENT);
  public static final StringForms ANY = filled(MIXED);

  /** By kind. */
  private final int[] forms;

  private StringForms(int[] forms) {
    this.forms = forms;
  }

  private static StringForms filled(int form) {
    int[] forms = new int[KINDS];
    Arrays.fill(forms, form);
    forms[StringKind.BLANK.ordinal()] = ABSENT;
    forms[StringKind.NUMBER.ordinal()] = ABSENT;
    return new StringForms(forms);
  }

  /** With one more string. */
  public StringForms with(int form) {
    if (StringKind.isPaddedTime(form)) {
      // It can mislead only beside a time of another form.
      return with(StringKind.OTHER.form());
    }
    StringKind kind = StringKind.of(form);
    boolean isRegular = kind == kind.counted() && !StringKind.isIrregular(form);
    return with(kind.counted().ordinal(), isRegular ? form : MIXED);
  }

  private StringForms with(int kind, int form) {
    if (forms[kind] == form || forms[kind] == MIXED || form == ABSENT) {
      return this;
    }
    int loose = StringKind.withoutLayout(form);
    if (forms[kind] == loose) {
      return this;
    }
    int[] more = forms.clone();
    more[kind] =
        forms[kind] == ABSENT
            ? form
            : isOfWords(forms[kind]) && isOfWords(form)
                ? StringKind.earlierOther()
                : StringKind.withoutLayout(forms[kind]) == loose ? loose : MIXED;
    return new StringForms(more);
  }

  private static boolean isOfWords(int form) {
    return form == StringKind.OTHER.form() || form == StringKind.earlierOther();
  }

  public StringForms or(StringForms other) {
    StringForms both = this;
    for (int kind = 0; kind < KINDS; kind++) {
      both = both.with(kind, other.forms[kind]);
    }
    return both;
  }

  public boolean mayHave(StringKind kind) {
    int form = forms[kind.counted().ordinal()];
    if (form == StringKind.earlierOther()) {
      return kind == StringKind.OTHER
          || kind == StringKind.DURATION
          || kind == StringKind.TIME_OF_DAY;
    }
    return form != ABSENT && (kind == kind.counted() || form != kind.counted().form());
  }

  /** False if the strings of a kind have one regular form, but for their layouts. */
  public boolean mayMix(StringKind kind) {
    if (kind == StringKind.LOCAL_DATE) {
      return mayHave(kind) && forms[kind.ordinal()] != kind.form();
    }
    return kind == kind.counted() ? forms[kind.ordinal()] == MIXED : mayHave(kind);
  }

  /** False if all timestamps have as many decimals, and spell one zone in one way. */
  public boolean mayMixLayouts() {
    StringKind kind = StringKind.TIMESTAMP;
    return mayMix(kind) || (mayHave(kind) && !StringKind.hasLayout(forms[kind.ordinal()]));
  }

  /** The loose form of a kind that is neither absent nor mixed. */
  public int only(StringKind kind) {
    return StringKind.withoutLayout(forms[kind.ordinal()]);
  }

  public void write(ByteWriter out) {
    int present = 0;
    for (int kind = 0; kind < KINDS; kind++) {
      present |= forms[kind] == ABSENT ? 0 : 1 << kind;
    }
    out.writeVarint(present);
    Arrays.stream(forms)
        .filter(form -> form != ABSENT)
        .forEach(form -> out.writeVarint(Integer.toUnsignedLong(form)));
  }

  public static StringForms read(ByteReader in) {
    int present = in.readCount();
    StringForms read = NONE;
    for (int kind = 0; kind < KINDS; kind++) {
      read = (present >> kind & 1) == 0 ? read : read.with(kind, (int) in.readVarint());
    }
    return read;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StringForms that && Arrays.equals(forms, that.forms);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(forms);
  }

  @Override
  public String toString() {
    return Arrays.toString(forms);
  }
}
