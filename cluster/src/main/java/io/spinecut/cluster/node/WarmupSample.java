package io.spinecut.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.Format;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * A document for the {@link Warmup}, and queries of each common kind with a place for a number.
 * Attributes and child elements, flat and nested records, and each type of value take different
 * code.
 */
record WarmupSample(Format format, String source, List<String> queries) {
  private static final String LETTERS = "     eeeettaaooiinnsshrdlcumwfgypbvk";

  /** Some are bushy at first and then deep, because the kernels treat spines apart. */
  static List<Supplier<WarmupSample>> ofSize(int elements) {
    int records = elements / 10;
    return List.of(
        () -> xml(elements),
        () -> flatJson(records),
        () -> json(elements / 3),
        () -> nestedJson(records),
        () -> keyedJson(2 * records),
        () -> xmlElements(records / 2),
        () -> xmlAttributes(records / 2),
        () -> groupedJson(records));
  }

  private static WarmupSample flatJson(int records) {
    return dump(
        Format.JSONL,
        new Dump(DumpSchema.COMMENTS, records, 1),
        "count(/json/_[score > %d - 500][edited = false()])",
        "avg(//_[toxicity > 0.%d]/score) + max(//_/toxicity)",
        "/json/_[id = 55077619797359%d or uuid = '34ce28e4']/author",
        "count(/json/_[created >= '2023-06-14T10:%d'][starts-with(author, 'u1')])",
        "count(distinct-values(/json/_[score < %d]/thread_id))",
        "count(/json/_[contains(lower-case(body), 'the') and string-length(body) < %d])",
        "avg(/json/_[score < %d]/count(tokenize(body)))",
        "count(/json/_[parent_id = /json/_[score + 500 > %d]/id])",
        "for $c in /json/_[score < %d] order by $c/toxicity descending return [$c/id, $c/body]",
        "for $c in /json/_[score < %d] group by $a := $c/author order by count($c) descending"
            + " return [$a, count($c), sum($c/score)]");
  }

  private static WarmupSample nestedJson(int records) {
    return dump(
        Format.JSON,
        new Dump(DumpSchema.THREADS, records, 2),
        "count(//threads/_[locked = false()]//replies/_[score * 100 > %d])",
        "max(//replies/_/sum(ancestor-or-self::_/score)) + %d",
        "max(//_[author != 'u%d']/count(ancestor::_))",
        "count(//_[count(.//_) * 100 > %d])",
        "count(//replies/_[author = ../../author]) + %d",
        "max(/json/threads/_/count(distinct-values(.//author))) + %d",
        "for $t in //threads/_ group by $f := $t/forum return [$f, sum($t/sum(.//score)) + %d]");
  }

  /** Enough for a chunk in the middle, whose tiles have records as their roots. */
  private static WarmupSample keyedJson(int records) {
    return dump(
        Format.JSONL,
        new Dump(DumpSchema.ENTITIES, records, 5),
        "max(/json/_[type = 'lexeme' or links < %d]/links)",
        "sum(/json/_[editor = 'u1' and modified > '2019']/links) + %d",
        "/json/_[id = 'Q4%d']/label",
        "for $e in /json/_[retired != 'r%d'] group by $r := $e/retired return [$r, count($e)]",
        "count(/json/_[claims/P9/_[amount < %d] or claims/P700])");
  }

  /** Records with an array of records, as a projection has them. Their tiles go by paths. */
  private static WarmupSample groupedJson(int records) {
    SplittableRandom random = new SplittableRandom(6);
    List<String> rows = text(new Dump(DumpSchema.COMMENTS, records, 6)).lines().toList();
    StringBuilder groups = new StringBuilder();
    for (int from = 0, to; from < rows.size(); from = to) {
      to = Math.min(rows.size(), from + 1 + random.nextInt(1 << random.nextInt(6)));
      groups.append("{\"key\":\"k").append(100_000 + from).append("\",\"rows\":[");
      groups.append(String.join(",", rows.subList(from, to))).append("]}\n");
    }
    return new WarmupSample(
        Format.JSONL,
        groups.toString(),
        List.of(
            "for $g in /json/_ let $r := $g/rows/_[score > %d mod 5] where exists($r)"
                + " order by count($r) descending return [$g/key, count($r)]",
            "for $g in /json/_ let $r := $g/rows/_ order by sum($r/score) descending"
                + " return [$g/key, avg($r/toxicity), max($r/score) + %d]",
            "count(/json/_[sum(rows/_[created >= '2023-06-14']/score) > %d mod 50])"));
  }

  private static WarmupSample xmlElements(int records) {
    return dump(
        Format.XML,
        new Dump(DumpSchema.WIKI, records, 3),
        "count(//page[ns = 0]/revision[minor][text/@bytes > %d])",
        "string(//page[id = %d]/title)",
        "count(//revision[contributor/username = 'U%d' or not(comment)])",
        "max(//page/sum(revision/text/@bytes)) + %d",
        "count(//page[contains(lower-case(.), 'which%d')])",
        "count(//page[revision[last()]/id - revision[1]/id > %d])",
        "count(//revision[contains(text, 'which')][matches(comment, '[a-f]+ .?%d')])");
  }

  private static WarmupSample xmlAttributes(int records) {
    return dump(
        Format.XML,
        new Dump(DumpSchema.POSTS, records, 4),
        "sum(//row[@PostTypeId = 1][@ViewCount > %d]/@Score)",
        "count(//row[contains(@Body, 'quer%d')])",
        "count(//row/tokenize(concat(@Title, ' ', @Tags), '[^a-z]+')[. != 'w%d'])",
        "for $p in //row[@Score < %d] group by $y := year-from-dateTime($p/@CreationDate)"
            + " return [$y, avg($p/@Score), count($p)]");
  }

  private static WarmupSample dump(Format format, Dump dump, String... queries) {
    return new WarmupSample(format, text(dump), List.of(queries));
  }

  private static String text(Dump dump) {
    try (InputStream source = dump.open()) {
      return new String(source.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static WarmupSample xml(int elements) {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder xml = new StringBuilder("<r>");
    Deque<Character> open = new ArrayDeque<>();
    for (int i = 0; i < elements; i++) {
      char name = "aabbcd".charAt(random.nextInt(6));
      xml.append('<').append(name).append(" w='").append(random.nextInt(-1_000, 1_001));
      xml.append("' k='").append("xyz".charAt(random.nextInt(3))).append("'>");
      if (i % 8 == 0) {
        xml.append("<n>").append(i % 1_000).append("</n><t>some text ").append(i).append("</t>");
      }
      if (i % 32 == 0) {
        xml.append("<p>").append(prose(random)).append("</p>");
      }
      open.push(name);
      while (!open.isEmpty() && closes(random, i, elements)) {
        xml.append("</").append(open.pop()).append('>');
      }
    }
    open.forEach(name -> xml.append("</").append(name).append('>'));
    return new WarmupSample(
        Format.XML,
        xml.append("</r>").toString(),
        List.of(
            "count(//a/b[@w > %d])",
            "count(//a[@w > %d]//b)",
            "max(//*[not(*)]/sum(ancestor-or-self::*/@w)) + %d",
            "count(//a[.//c[@w > %d]])",
            "count(//*[sum(descendant::*/@w) > sum(ancestor::*/@w) + %d])",
            "count(//b[n > %d][@k = 'x'])",
            "sum(//*[t = 'some text 8' or n > %d]/n)",
            independentSet("@w", "*", "/r/*"),
            "count(//t[contains(., '%d')])",
            "count(//p[contains(., 'e%d')])",
            "for $n in //a[@w > %d] group by $k := $n/@k return [$k, count($n)]",
            "//c[@w = %d]"));
  }

  private static WarmupSample json(int objects) {
    SplittableRandom random = new SplittableRandom(2);
    StringBuilder json = new StringBuilder("[");
    int depth = 0;
    for (int i = 0; i < objects || depth > 0; i++) {
      if (i < objects) {
        json.append(json.charAt(json.length() - 1) == '[' ? "" : ",");
        json.append("{\"k\":\"").append("xyz".charAt(random.nextInt(3))).append("\",\"in\":[");
        depth++;
      }
      for (; depth > 0 && closes(random, i, objects); depth--) {
        json.append("],\"n\":").append(random.nextInt(-1_000, 1_001));
        json.append(i % 4 == 0 ? ",\"d\":" + random.nextInt(1_000) + ".25}" : "}");
      }
    }
    return new WarmupSample(
        Format.JSON,
        json.append(']').toString(),
        List.of(
            "count(//*[k = 'x']/in/_[n > %d])",
            "count(//*[n > %d]//*[k = 'y'])",
            "count(//*[k = 'x'][.//*[n > %d]])",
            "max(//*[n][not(in/_)]/sum(ancestor-or-self::*/n)) + %d",
            "count(//*[n][sum(descendant::*/n) > sum(ancestor::*/n) + %d])",
            "sum(//*[n > %d]/d)",
            independentSet("n", "in/_", "/json/_"),
            "for $n in //*[n > %d] group by $k := $n/k return [$k, count($n), sum($n/d)]"));
  }

  /** Text of few letters and no repeats is stored in a code of its own. */
  private static StringBuilder prose(SplittableRandom random) {
    StringBuilder prose = new StringBuilder();
    random.ints(160, 0, LETTERS.length()).forEach(letter -> prose.append(LETTERS.charAt(letter)));
    return prose.append('.');
  }

  private static boolean closes(SplittableRandom random, int index, int count) {
    return random.nextInt(100) < (index < count / 2 ? 55 : 25);
  }

  private static String independentSet(String weight, String children, String tops) {
    return """
    declare function local:take($n) { $n/%1$s + sum($n/%2$s/local:skip(.)) };
    declare function local:skip($n) { sum($n/%2$s/max((local:take(.), local:skip(.)))) };
    sum(%3$s/local:skip(.)) + %%d\
    """
        .formatted(weight, children, tops);
  }
}
