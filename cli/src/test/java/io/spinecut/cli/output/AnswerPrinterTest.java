package io.spinecut.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.client.Answer;
import io.spinecut.client.Answer.Cell;
import io.spinecut.client.Answer.Node;
import io.spinecut.client.Answer.Scalar;
import io.spinecut.client.Answer.Table;
import io.spinecut.client.Answer.Type;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AnswerPrinterTest {
  private static final String EXACT = "12345678901234567890.000000000000000001";
  private static final Table FIRST = page(new Scalar(Type.STRING, "a,\"b\"\n\033"), EXACT);
  private static final Table SECOND = page(new Scalar(Type.EMPTY, ""), "NaN");

  private static Table page(Cell key, String number) {
    List<Cell> row = List.of(key, new Scalar(Type.NUMBER, number));
    return new Table(List.of("key", "n"), List.of(row), 0, 2);
  }

  private static String print(OutputFormat format, Answer... pages) throws IOException {
    var out = new ByteArrayOutputStream();
    var terminal = new Terminal(InputStream.nullInputStream(), out, System.err, Map.of(), false);
    var printer = new AnswerPrinter(terminal, format);
    for (Answer page : pages) {
      printer.print(page);
    }
    return out.toString(UTF_8);
  }

  @Test
  void tellsTheEmptySequenceFromTheEmptyString() throws IOException {
    assertThat(print(OutputFormat.TABLE, new Scalar(Type.EMPTY, ""))).isEmpty();
    assertThat(print(OutputFormat.TABLE, new Scalar(Type.STRING, ""))).isEqualTo("\n");
  }

  @Test
  void csvQuotesFieldsAndHasOneHeaderForAllPages() throws IOException {
    assertThat(print(OutputFormat.CSV, FIRST, SECOND))
        .isEqualTo("key,n\n\"a,\"\"b\"\"\n\033\"," + EXACT + "\n,NaN\n");
  }

  @Test
  void jsonLinesKeepEveryDigit() throws IOException {
    assertThat(print(OutputFormat.JSONL, FIRST, SECOND).lines())
        .containsExactly(
            "{\"key\":\"a,\\\"b\\\"\\n\\u001B\",\"n\":" + EXACT + "}",
            "{\"key\":null,\"n\":\"NaN\"}");
  }

  @Test
  void aTableEscapesControlCharacters() throws IOException {
    assertThat(print(OutputFormat.TABLE, FIRST)).hasLineCount(2).contains("a,\"b\"\\n\\u001b");
  }

  @Test
  void aNullAmongObjectsIsAValueToo() throws IOException {
    Node none = new Node(3, 3, "element", "user", new TreeMap<>(), "", "null", false, true);
    Node user =
        new Node(5, 3, "element", "user", new TreeMap<>(), "{\"id\":1}", "object", false, true);
    Table page = new Table(List.of("node"), List.of(List.of(none), List.of(user)), 0, 2);
    assertThat(print(OutputFormat.JSONL, page).lines()).containsExactly("null", "{\"id\":1}");
  }

  @Test
  void aLeafInARowShowsItsValue() throws IOException {
    Node title = new Node(4, 2, "element", "title", new TreeMap<>(), "hi", "", false, true);
    Node price = new Node(6, 2, "element", "p", new TreeMap<>(), "1.50", "number", false, true);
    Table page = new Table(List.of("t", "p"), List.of(List.of(title, price)), 0, 1);
    assertThat(print(OutputFormat.CSV, page)).isEqualTo("t,p\nhi,1.50\n");
    assertThat(print(OutputFormat.JSONL, page))
        .endsWith("\"text\":\"1.50\",\"jsonType\":\"number\",\"value\":1.50}}\n");
  }

  @Test
  void aListOfNodesHasAColumnForEachPart() throws IOException {
    Node node =
        new Node(
            4, 2, "element", "post", new TreeMap<>(Map.of("by", "ada")), "hi", "", false, false);
    assertThat(print(OutputFormat.CSV, new Table(List.of("node"), List.of(List.of(node)), 0, 1)))
        .isEqualTo(
            "position,depth,kind,name,attributes,text\n4,2,element,post,\"by=\"\"ada\"\"\",hi\n");
  }
}
