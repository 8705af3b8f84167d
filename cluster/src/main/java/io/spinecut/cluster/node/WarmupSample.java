package io.spinecut.cluster.node;

import io.spinecut.formats.Format;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A document for the {@link Warmup}, and queries of each common kind with a place for a number.
 * Fields are attributes in one sample and child elements in the other, and take different code.
 */
record WarmupSample(Format format, String source, List<String> queries) {
  private static final String LETTERS = "     eeeettaaooiinnsshrdlcumwfgypbvk";

  /** Each is bushy at first and then deep, because the kernels treat spines apart. */
  static List<WarmupSample> ofSize(int elements) {
    return List.of(xml(elements), json(elements / 3));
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
