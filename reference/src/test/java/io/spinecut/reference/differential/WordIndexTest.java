package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Searches of prose that gets each kind of word index, and of the same prose with none. In a record
 * {@code a} has few distinct words, {@code b} many, {@code c} repeats itself, and {@code p} has
 * markup inside its words.
 */
class WordIndexTest {
  private static final int RECORDS = 700;

  private static final List<String> WORDS =
      List.of(
          "the", "kernel", "risk", "Kernel", "mist", "list", "listen", "память", "Память", "ΟΔΟΣ",
          "οδός", "οδοσ", "ΣΑΣ", "日本語", "😀", "𐐀𐐨x", "straße", "STRASSE", "café", "x1", "2019");

  /** Cases of ASCII's letters, which only the last records have. */
  private static final List<String> ODD_WORDS = List.of("\u212Aernel", "ri\u017Fk", "mİst", "lıst");

  private static final List<String> GAPS = List.of(", ", ". ", ".", "'", "-", "  ", "\n", "", "? ");

  private static final List<String> SOUGHT =
      List.of(
          "kernel",
          "risk",
          "mist",
          "list",
          "he",
          "память",
          "οδος",
          "οδοσ",
          "σας",
          "本語",
          "😀",
          "𐐨𐐨",
          "strasse",
          "the kernel",
          "risk, the",
          "l.r",
          "st-",
          ", ",
          " ",
          "absent");

  private static final SplittableRandom RANDOM = new SplittableRandom(5);
  private static final List<String> RARE = new ArrayList<>();
  private static final Trial DOCUMENT = trial();

  private static String word(int record, int vocabulary) {
    if (record > RECORDS * 3 / 4 && RANDOM.nextInt(300) == 0) {
      return ODD_WORDS.get(RANDOM.nextInt(ODD_WORDS.size()));
    }
    int rank = (int) Math.pow(vocabulary, RANDOM.nextDouble());
    if (RANDOM.nextInt(12) == 0) {
      return WORDS.get(RANDOM.nextInt(WORDS.size()));
    }
    return new SplittableRandom(rank)
        .ints(2 + Integer.toString(rank).length(), 'a', 'z' + 1)
        .mapToObj(Character::toString)
        .collect(joining());
  }

  private static String prose(int record, int vocabulary, int most) {
    StringBuilder text = new StringBuilder();
    for (int left = RANDOM.nextInt(most); left > 0; left--) {
      text.append(word(record, vocabulary));
      text.append(
          left == 1 ? "" : RANDOM.nextInt(6) > 0 ? " " : GAPS.get(RANDOM.nextInt(GAPS.size())));
    }
    return text.toString();
  }

  private static String repetitive(int record) {
    return IntStream.range(0, RANDOM.nextInt(9))
        .mapToObj(_ -> "[span class='invisible']" + prose(record, 900, 7) + "[/span]")
        .collect(joining());
  }

  /** Paragraphs with nothing between them, whose last word may go on in the next. */
  private static String marked(int record) {
    if (record % 50 == 0) {
      return "<q>ker</q><q>" + (record % 100 == 0 ? "nel" : "") + "</q>";
    }
    StringBuilder text = new StringBuilder("<q>");
    for (int left = RANDOM.nextInt(3); left >= 0; left--) {
      int[] word = WORDS.get(RANDOM.nextInt(WORDS.size())).codePoints().toArray();
      int cut = RANDOM.nextInt(word.length + 1);
      int second = RANDOM.nextInt(4) == 0 ? RANDOM.nextInt(cut, word.length + 1) : cut;
      text.append(prose(record, 400, 90)).append(' ').append(new String(word, 0, cut));
      text.append(
          second == cut ? "</q><q>" : "</q><i>" + new String(word, cut, second - cut) + "</i><q>");
      text.append(new String(word, second, word.length - second)).append(' ');
    }
    return text.append(prose(record, 400, 90)).append("</q>").toString();
  }

  private static String record(int id) {
    String many = prose(id, 60_000, 130);
    if (id % 100 == 0 && many.length() > 40) {
      RARE.add(many.replaceAll("[^a-z ]", " ").substring(20, 29).toLowerCase(Locale.ROOT));
    }
    return "<e id='%d'><a>%s</a><b>%s</b><c>%s</c><p>%s</p></e>"
        .formatted(id, prose(id, 400, 130), many, repetitive(id), marked(id));
  }

  private static Trial trial() {
    byte[] text =
        IntStream.range(0, RECORDS)
            .mapToObj(WordIndexTest::record)
            .collect(joining("\n", "<r>", "</r>"))
            .getBytes(UTF_8);
    return new Trial(
        TreeReader.read(text, Notation.XML),
        List.of(
            Cut.of(text, Notation.XML, text.length),
            Cut.of(text, Notation.XML, text.length / 3),
            new Cut(text, Notation.XML, text.length / 2, new TileLimits(6_000, 250)),
            new Cut(text, Notation.XML, text.length / 2, TileLimits.DEFAULT.withoutAlphabets())),
        500_000_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "contains(V, 'W')",
        "contains(lower-case(V), 'W')",
        "contains(upper-case(V), upper-case('W'))",
        "contains(normalize-space(V), 'W')",
        "matches(V, 'W', 'i')",
        "matches(V, 'W|x1e?')",
        "matches(lower-case(V), 'W(en)?|café')",
        "matches(V, 'W\\W')",
        "tokenize(V, '[ ,]+') = 'W'",
        "starts-with(V, 'W')",
        "ends-with(V, 'W')",
        "V = 'W'",
        "@id mod 9 = 0 and contains(V, 'W')"
      })
  void everySearchFindsWhatTheEvaluatorDoes(String test) {
    List<String> words = new ArrayList<>(SOUGHT);
    words.addAll(RARE.subList(0, 3));
    for (String word : words) {
      String query =
          List.of("a", "b", "c", "p").stream()
              .map(field -> "sum(//e[%s]/@id)".formatted(test.replace("V", field)))
              .collect(joining(", ' ', ", "concat(", ")"))
              .replace("'W", "'" + word);
      Verdict verdict = DOCUMENT.judge(query);
      assertThat(verdict.name()).as("%s: %s", query, verdict.detail()).startsWith(Trial.EQUAL);
    }
  }
}
