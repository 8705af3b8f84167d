package io.spinecut.query.kernel;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** A change of case on UTF-8. It makes a Java string only if a character changes its length. */
enum CaseChange implements TextChange {
  LOWER,
  UPPER;

  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final int TELLING_BYTES = 4;
  private static final int MOST_SPELLINGS = 8;
  private static final int LETTERS = 26;
  private static final byte CASE_BIT = 0x20;

  @Override
  public void apply(Slice text) {
    apply(text, TextChanges.NO_ROOM);
  }

  @Override
  public void apply(Slice text, byte[] room) {
    Slice copy = new Slice().set(text.bytes(), text.start(), text.end());
    var _ = TextChanges.detach(copy, room);
    if (changeInPlace(copy, /* heedsSigma= */ this == LOWER)) {
      text.set(copy.bytes(), copy.start(), copy.end());
      return;
    }
    TextChanges.viaString(text, 3, this::change);
  }

  private String change(String text) {
    return this == UPPER ? LetterCase.upper(text) : LetterCase.lower(text);
  }

  @Override
  public boolean applyInPlace(Slice text) {
    return changeInPlace(text, /* heedsSigma= */ false);
  }

  /** The lower case of a capital sigma depends on its neighbours. */
  private boolean changeInPlace(Slice text, boolean heedsSigma) {
    changeAscii(text, (byte) (this == UPPER ? 'a' : 'A'));
    return changeBeyondAscii(text, heedsSigma);
  }

  @Override
  public boolean keepsTerms() {
    return true;
  }

  @Override
  public List<Needle> plainWordsBefore(List<Needle> words) {
    return this == LOWER ? before(words, (word, at) -> word[at] >= 0) : wordsBefore(words);
  }

  @Override
  public List<Needle> wordsBefore(List<Needle> words) {
    return before(words, this::comesOnlyFromAscii);
  }

  /**
   * Of each word, a stretch of ASCII in any case, or the spellings of a longer one beyond ASCII.
   */
  private List<Needle> before(List<Needle> words, Needle.ByteTest isFromAscii) {
    List<Needle> all = new ArrayList<>();
    for (Needle word : words) {
      List<Needle> found = Needle.stretches(List.of(word), true, isFromAscii);
      int bytes = found.isEmpty() ? 0 : found.getFirst().bytes().length;
      if (this == LOWER && bytes < Math.min(TELLING_BYTES, word.bytes().length)) {
        List<Needle> others = spellingsOf(word, Math.max(2, MOST_SPELLINGS / words.size()));
        found = !others.isEmpty() && others.getFirst().bytes().length > bytes ? others : found;
      }
      if (found.isEmpty()) {
        return List.of();
      }
      all.addAll(found);
    }
    return List.copyOf(all);
  }

  private static List<Needle> spellingsOf(Needle word, int most) {
    String text = new String(word.bytes(), StandardCharsets.UTF_8);
    List<List<Integer>> cases =
        text.codePoints().limit(Long.SIZE).mapToObj(LetterCase::lowering).toList();
    return LetterCase.spellings(cases, most).stream().map(it -> new Needle(Slice.of(it))).toList();
  }

  /**
   * In lower case the Kelvin sign becomes a k, and a dotted capital I an i and a combining dot. In
   * upper case there are the sharp and the long s, the dotless i, the ligatures of f and s, and the
   * letters whose mark becomes a character of its own.
   */
  private boolean comesOnlyFromAscii(byte[] word, int at) {
    boolean mayPrecedeMark = at + 1 == word.length || word[at + 1] < 0;
    int before = at == 0 ? -1 : word[at - 1] | CASE_BIT;
    return switch (word[at] | CASE_BIT) {
      case 'k' -> this == UPPER;
      case 'i' -> this == LOWER && !mayPrecedeMark;
      case 'f', 's' -> this == LOWER;
      case 'l' -> this == LOWER || (before >= 0 && before != 'f');
      case 'n' -> this == LOWER || before >= 0;
      case 't' -> this == LOWER || (before >= 0 && before != 's' && !mayPrecedeMark);
      case 'a', 'h', 'j', 'w', 'y' -> this == LOWER || !mayPrecedeMark;
      default -> word[at] >= 0;
    };
  }

  /** False if some character becomes a longer or a shorter one. */
  private boolean changeBeyondAscii(Slice text, boolean heedsSigma) {
    byte[] bytes = text.bytes();
    for (int at = AsciiSet.nextOther(bytes, text.start(), text.end()); at < text.end(); ) {
      int character = Utf8.characterAt(bytes, at);
      int width = Utf8.width(bytes[at]);
      if (this == UPPER
          ? Character.isLowerCase(character) || Character.isTitleCase(character)
          : Character.toLowerCase(character) != character) {
        byte[] changed = change(Character.toString(character)).getBytes(StandardCharsets.UTF_8);
        if (changed.length != width || (heedsSigma && character == 'Σ')) {
          return false;
        }
        System.arraycopy(changed, 0, bytes, at, width);
      }
      at = AsciiSet.nextOther(bytes, at + width, text.end());
    }
    return true;
  }

  private static void changeAscii(Slice text, byte firstLetter) {
    byte[] bytes = text.bytes();
    for (int at = text.start(); at < text.end(); at += BYTES.length()) {
      ByteVector some = ByteVector.fromArray(BYTES, bytes, at);
      VectorMask<Byte> letters = some.sub(firstLetter).compare(VectorOperators.ULT, (byte) LETTERS);
      some.blend(some.lanewise(VectorOperators.XOR, CASE_BIT), letters).intoArray(bytes, at);
    }
  }
}
