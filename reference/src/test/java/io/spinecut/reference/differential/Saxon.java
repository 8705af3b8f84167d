package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.spinecut.query.logical.Axis;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.NodeKind;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.xml.transform.stream.StreamSource;
import net.sf.saxon.s9api.Processor;
import net.sf.saxon.s9api.SaxonApiException;
import net.sf.saxon.s9api.XQueryCompiler;
import net.sf.saxon.s9api.XQueryEvaluator;
import net.sf.saxon.s9api.XdmArray;
import net.sf.saxon.s9api.XdmItem;
import net.sf.saxon.s9api.XdmNode;
import net.sf.saxon.s9api.XdmValue;

/** Saxon's answers on one small XML document. */
final class Saxon {
  private static final Processor PROCESSOR = new Processor(false);

  private final XdmNode document;
  private final Map<XdmItem, Integer> positions = new HashMap<>();

  Saxon(String xml) {
    try {
      document = PROCESSOR.newDocumentBuilder().build(new StreamSource(new StringReader(xml)));
      for (XdmItem node : run(". | //node() | //@*")) {
        positions.put(node, positions.size());
      }
    } catch (SaxonApiException e) {
      throw new IllegalArgumentException(xml, e);
    }
  }

  /** The rows as {@link Outcome.Rows} prints them, or nothing if Saxon raises an error. */
  Optional<List<List<String>>> rows(String query) {
    try {
      return Optional.of(run(query).stream().map(this::row).toList());
    } catch (SaxonApiException | IllegalStateException _) {
      // Its optimizer throws the latter on some sorts of a sequence that it knows to be empty.
      return Optional.empty();
    }
  }

  int depth() {
    return Integer.parseInt(
        rows("max(//*/count(ancestor::node()))").orElseThrow().getFirst().getFirst());
  }

  private XdmValue run(String query) throws SaxonApiException {
    XQueryCompiler compiler = PROCESSOR.newXQueryCompiler();
    compiler.setErrorReporter(_ -> {});
    compiler.declareNamespace("p", "urn:p");
    XQueryEvaluator evaluator = compiler.compile(query).load();
    evaluator.setErrorReporter(_ -> {});
    evaluator.setContextItem(document);
    return evaluator.evaluate();
  }

  private List<String> row(XdmItem item) {
    List<XdmValue> cells = item instanceof XdmArray array ? array.asList() : List.of(item);
    return cells.stream().map(cell -> cell.stream().map(this::cell).collect(joining(" "))).toList();
  }

  private String cell(XdmItem item) {
    return item.isNode() ? "#" + positions.get(item) : item.getStringValue();
  }

  static String asXml(String source, Notation notation) {
    if (notation == Notation.XML) {
      return source;
    }
    TreeNode document = TreeReader.read(source.getBytes(UTF_8), notation);
    StringBuilder xml = new StringBuilder();
    Deque<Object> pending = new ArrayDeque<>(document.along(Axis.CHILD));
    while (!pending.isEmpty()) {
      Object next = pending.pop();
      if (next instanceof TreeNode node && node.kind() == NodeKind.ELEMENT) {
        String name = node.name();
        xml.append('<').append(name).append('>');
        pending.push("</" + name + ">");
        node.along(Axis.CHILD).reversed().forEach(pending::push);
      } else {
        xml.append(next instanceof TreeNode text ? text.stringValue() : next);
      }
    }
    return xml.toString();
  }
}
