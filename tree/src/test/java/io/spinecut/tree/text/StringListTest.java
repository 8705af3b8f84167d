package io.spinecut.tree.text;

import static io.spinecut.tree.ColumnChecks.assertMask;
import static io.spinecut.tree.ColumnChecks.dirtyMask;
import static io.spinecut.tree.ColumnChecks.mask;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.Affixes;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.text.StringList.Form;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StringListTest {
  /** One writer for all lists, so that what its buffers held before can show. */
  private static final ListWriter WRITER = new ListWriter();

  private static final String LETTERS =
      "etaoin shrdlucmfwypvbgkqjxz.,ETAOINSHRDLUCMFWYPVBGKQJXZ0123456";
  private static final List<String> RARE = List.of("é", "日本", "😀", "\0", "#", "~");

  private static final List<String> GAPS = List.of(", ", ".", "  ", "\n", "", " - ");

  @SuppressWarnings("ImmutableEnumChecker") // The functions are pure.
  enum Kind {
    UUIDS(Form.GRID, 1_500, r -> new UUID(r.nextLong(), r.nextLong()).toString()),
    USERS(Form.GRID, 1_537, r -> r.nextInt(20) == 0 ? "[gone]" : "ü" + r.nextInt(200_000)),
    CODES_OR_NONE(Form.GRID, 1_024, r -> r.nextInt(3) == 0 ? "" : "Q" + r.nextInt(999)),
    NOTHING(Form.GRID, 64, _ -> ""),
    CODES_WITH_ZEROS(Form.PACKED, 300, r -> "Q" + r.nextInt(99) + "\0".repeat(r.nextInt(2))),
    FOUR_BITS(Form.SLICED, 900, r -> prose(r, 12, r.nextInt(200))),
    FIVE_BITS(Form.SLICED, 900, r -> prose(r, 28, r.nextInt(3) * r.nextInt(200))),
    SIX_BITS(Form.SLICED, 900, r -> prose(r, 62, r.nextInt(r.nextInt(99) == 0 ? 30_000 : 90))),
    FEW_WORDS(Form.INDEXED, 900, r -> words(r, 500, 130)),
    MANY_WORDS(Form.INDEXED, 1_500, r -> words(r, 60_000, 130)),
    SHORT_SENTENCES(Form.INDEXED, 2_000, r -> words(r, 500, 40)),
    MARKUP(Form.CODED, 900, r -> markup(r, 3_000)),
    QUOTATIONS(Form.CODED, 900, r -> words(new Random(r.nextInt(90)), 90, 9) + markup(r, 30)),
    LONG_PAGES(Form.CODED, 30, r -> words(r, 500, 9_000)),
    FEW(Form.PACKED, 3, r -> prose(r, 31, r.nextInt(20))),
    REPEATS(Form.PACKED, 900, r -> prose(new Random(r.nextInt(3)), 31, 200) + r.nextInt()),
    REVISIONS(Form.PACKED, 12, r -> prose(new Random(1), 62, 100_000) + r.nextInt());

    final Form form;
    final int count;
    final Function<Random, String> next;

    Kind(Form form, int count, Function<Random, String> next) {
      this.form = form;
      this.count = count;
      this.next = next;
    }

    List<String> strings(long seed) {
      Random random = new Random(seed);
      return Stream.generate(() -> next.apply(random)).limit(count).toList();
    }
  }

  private static String prose(Random random, int letters, int length) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < length; i++) {
      text.append(
          random.nextInt(150) == 0
              ? RARE.get(random.nextInt(RARE.size()))
              : LETTERS.charAt(random.nextInt(letters)));
    }
    return text.toString();
  }

  /** By Zipf's law. A few are very long, and a few have something other than a space after them. */
  private static String words(Random random, int vocabulary, int most) {
    StringBuilder text = new StringBuilder();
    for (int left = random.nextInt(most); left > 0; left--) {
      int rank = (int) Math.pow(vocabulary, random.nextDouble());
      int length = rank % 97 == 0 ? rank % 200 : 2 + Integer.toString(rank).length();
      text.append(prose(new Random(rank * 7_919L), 40, length).replace(' ', 'e'));
      text.append(random.nextInt(6) > 0 ? " " : GAPS.get(random.nextInt(GAPS.size())));
    }
    return text.toString();
  }

  private static String markup(Random random, int vocabulary) {
    return Stream.generate(
            () -> "<span class='invisible'>" + words(random, vocabulary, 7) + "</span>")
        .limit(random.nextInt(12))
        .collect(Collectors.joining());
  }

  @ParameterizedTest
  @EnumSource
  void stringsAndTheirLengthsComeBack(Kind kind) {
    List<String> strings = kind.strings(1);
    Stored stored = new Stored(strings);
    assertThat(stored.written.form()).isEqualTo(kind.form);
    StringList list = stored.open();
    List<Slice> read = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int step : new int[] {7, 1}) {
      for (int index = 0; index < strings.size(); index += step) {
        read.add(new Slice());
        list.read(index, read.getLast());
        expected.add(strings.get(index));
      }
    }
    assertThat(read.stream().map(Slice::toString)).isEqualTo(expected);
    int[] lengths = new int[strings.size() + 128];
    list.measure(mask(strings.size(), _ -> true), /* codePoints= */ false, lengths);
    assertThat(lengths).startsWith(strings.stream().mapToInt(it -> utf8(it).length).toArray());
    list.measure(mask(strings.size(), _ -> true), /* codePoints= */ true, lengths);
    assertThat(lengths)
        .startsWith(strings.stream().mapToInt(it -> it.codePointCount(0, it.length())).toArray());
  }

  @ParameterizedTest
  @EnumSource
  void theChosenStringsAreListedHoweverFewTheyAre(Kind kind) {
    List<String> strings = kind.strings(4);
    Stored stored = new Stored(strings);
    for (int step : new int[] {1, 2, 11, 200}) {
      List<String> listed = new ArrayList<>();
      stored
          .open()
          .list(mask(strings.size(), at -> at % step == 0), it -> listed.add(it.toString()));
      assertThat(listed)
          .isEqualTo(
              Stream.iterate(0, at -> at < strings.size(), at -> at + step)
                  .map(strings::get)
                  .toList());
    }
  }

  @ParameterizedTest
  @EnumSource
  void testsOnTheStoredFormAgreeWithTestsOnStrings(Kind kind) {
    List<String> strings = kind.strings(2);
    List<byte[]> bytes = strings.stream().map(StringListTest::utf8).toList();
    List<String> lower = strings.stream().map(it -> it.toLowerCase(Locale.ROOT)).toList();
    Stored stored = new Stored(strings);
    ByteWriter bounds = new ByteWriter();
    TextBounds.write(stored.pile, bounds);
    Random random = new Random(3);
    for (int round = 0; round < 80; round++) {
      int oneIn = round % 4 == 0 ? 30 : 1;
      long[] chosen = mask(strings.size(), _ -> random.nextInt(oneIn) == 0);
      Checker check = new Checker(stored, bounds.array(), chosen);
      String word = near(strings, random);
      String other = near(strings, random);
      Slice slice = Slice.of(word);
      check.that(new Needle(slice), index -> strings.get(index).contains(word));
      check.that(TextRange.equalTo(slice), index -> strings.get(index).equals(word));
      check.that(TextRange.startingWith(slice), index -> strings.get(index).startsWith(word));
      check.that(Affixes.endingWith(slice), index -> strings.get(index).endsWith(word));
      boolean orEqual = random.nextBoolean();
      Function<Integer, Integer> sign = at -> Arrays.compareUnsigned(bytes.get(at), slice.bytes());
      check.that(TextRange.below(slice, orEqual), at -> sign.apply(at) < (orEqual ? 1 : 0));
      check.that(TextRange.above(slice, orEqual), at -> sign.apply(at) > (orEqual ? -1 : 0));
      if (!word.isEmpty() && !other.isEmpty()) {
        Needle brief = new Needle(slice).part(0, Math.min(slice.length(), 12));
        WordTest overlap = Affixes.overlapping(List.of(brief));
        check.that(overlap, index -> overlap.test(Slice.of(strings.get(index))));
        check.that(
            WordTest.anyOf(List.of(new Needle(slice), new Needle(Slice.of(other)))),
            index -> strings.get(index).contains(word) || strings.get(index).contains(other));
        String folded = word.toLowerCase(Locale.ROOT);
        Predicate<String> either = it -> it.contains(folded) || it.contains(other);
        check.that(
            WordTest.of(
                List.of(new Needle(slice, true), new Needle(Slice.of(other), true)),
                it -> either.test(it.toString().toLowerCase(Locale.ROOT))),
            index -> either.test(lower.get(index)));
      }
    }
  }

  /** A string, its start or a part of it, perhaps with more. A part may run on into the next. */
  private static String near(List<String> strings, Random random) {
    int index = random.nextInt(strings.size() - 1);
    String text = strings.get(index);
    int[] points = (text + strings.get(index + 1)).codePoints().toArray();
    int start = random.nextBoolean() ? 0 : random.nextInt(points.length + 1);
    int length = Math.min(points.length - start, random.nextInt(random.nextBoolean() ? 6 : 90));
    String found = random.nextInt(3) == 0 ? text : new String(points, start, length);
    return random.nextInt(5) == 0 ? found + List.of("\0", "5", "é").get(random.nextInt(3)) : found;
  }

  private record Checker(Stored stored, byte[] bounds, long[] chosen) {
    void that(Predicate<Slice> test, Predicate<Integer> expected) {
      int size = stored.pile.size();
      long[] passing = dirtyMask(size);
      stored.open().select(test, chosen, passing);
      assertMask(passing, size, index -> Bits.get(chosen, index) && expected.test(index));
      if (test instanceof TextRange range && !Bits.isEmpty(passing, size)) {
        assertThat(TextBounds.mayMeet(bounds, 0, range)).isTrue();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatBuffersHeldBeforeIsNotStored(Kind kind) {
    byte[] fresh = new Stored(kind.strings(4), new ListWriter()).body.toArray();
    var _ = new Stored(kind.strings(5));
    assertThat(new Stored(kind.strings(4)).body.toArray()).isEqualTo(fresh);
  }

  @Test
  void eachFormIsAboutAsSmallAsItsStringsAllow() {
    assertThat(new Stored(Kind.UUIDS.strings(6)).body.size()).isLessThan(17 * Kind.UUIDS.count);
    assertThat(new Stored(Kind.REVISIONS.strings(6)).body.size()).isLessThan(200_000);
    Stored prose = new Stored(Kind.FIVE_BITS.strings(6));
    assertThat(prose.body.size()).isLessThan(prose.pile.totalBytes() * 8 / 10);
  }

  @Test
  void aRareWordOrOneStringReadsAFractionOfTheProse() {
    Stored stored = new Stored(Kind.FIVE_BITS.strings(7));
    int size = stored.pile.size();
    stored.open().select(new Needle(Slice.of("rareword")), mask(size, _ -> true), dirtyMask(size));
    assertThat(stored.bytesRead).isLessThan(stored.body.size() / 4);
    stored.open().read(size / 2, new Slice());
    assertThat(stored.bytesRead).isLessThan(stored.body.size() / 20);
  }

  @ParameterizedTest
  @EnumSource(names = {"FEW_WORDS", "MANY_WORDS", "MARKUP"})
  void aCommonWordIsFoundWithoutReadingItsStrings(Kind kind) {
    Stored stored = new Stored(kind.strings(7));
    int size = stored.pile.size();
    String word = prose(new Random(100 * 7_919L), 40, 5).replace(' ', 'e');
    long[] passing = dirtyMask(size);
    stored.open().select(new Needle(Slice.of(word)), mask(size, _ -> true), passing);
    assertThat(Bits.count(passing, size)).isGreaterThan(size / 100);
    assertThat(stored.bytesRead).isLessThan(stored.body.size() / 4);
  }

  @Test
  void termsBeyondThoseOfTwoBytesComeBack() {
    Random random = new Random(10);
    List<String> strings =
        Stream.generate(() -> markup(random, 30) + Long.toString(random.nextInt(1 << 30), 36))
            .limit(45_000)
            .toList();
    Stored stored = new Stored(strings);
    assertThat(stored.written.form()).isEqualTo(Form.CODED);
    List<String> listed = new ArrayList<>();
    stored.open().list(mask(strings.size(), _ -> true), it -> listed.add(it.toString()));
    assertThat(listed).isEqualTo(strings);
  }

  @Test
  void theFilterHasEveryStringAndFewOthers() {
    Stored stored = new Stored(Kind.UUIDS.strings(8));
    stored.body.clear();
    stored.lengths.clear();
    StringFilter.write(stored.pile, stored);
    assertThat(stored.body.size()).isEqualTo(StringFilter.bytes(Kind.UUIDS.count));
    Predicate<String> mayHave =
        it -> StringFilter.mayHave(stored, Kind.UUIDS.count, utf8(it), new Scratch().temporary);
    assertThat(Kind.UUIDS.strings(8)).allMatch(mayHave);
    assertThat(Kind.UUIDS.strings(9).stream().filter(mayHave).count()).isLessThan(75);
  }

  private static byte[] utf8(String text) {
    return Slice.of(text).bytes();
  }

  /** A list in memory, which lets only whole parts be read. */
  private static final class Stored implements PartWriter, PartReader {
    final StringPile pile = new StringPile();
    final ByteWriter body = new ByteWriter();
    final Map<Integer, Integer> lengths = new HashMap<>();
    final ListWriter.Written written;
    int bytesRead;

    Stored(List<String> strings) {
      this(strings, WRITER);
    }

    Stored(List<String> strings, ListWriter writer) {
      pile.clear(strings.size());
      for (String string : strings) {
        pile.text().write(utf8(string), 0, utf8(string).length);
        pile.endString();
      }
      written = writer.write(pile, /* sliced= */ true, this);
    }

    StringList open() {
      bytesRead = 0;
      int length = written.directoryBytes();
      int at = body.size() - CHECKSUM_BYTES - length;
      return StringList.open(written.form(), pile.size(), this, at, length, Scratch.forNewTile());
    }

    @Override
    public ByteWriter body() {
      return body;
    }

    @Override
    public void endPart(int start) {
      lengths.put(start, body.size() - start);
      body.writeInt(-1);
    }

    @Override
    public byte[] read(int offset, int length, Scratch.Pool pool) {
      assertThat(lengths.get(offset)).isEqualTo(length);
      bytesRead += length;
      byte[] part = pool.bytes(length + CHECKSUM_BYTES);
      System.arraycopy(body.array(), offset, part, 0, length + CHECKSUM_BYTES);
      return part;
    }
  }
}
