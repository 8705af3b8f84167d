package io.spinecut.bench.peers;

import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import javax.xml.transform.stream.StreamSource;
import net.sf.saxon.s9api.Processor;
import net.sf.saxon.s9api.SaxonApiException;
import net.sf.saxon.s9api.XQueryEvaluator;
import net.sf.saxon.s9api.XdmNode;

/** Saxon-HE over its default tree in memory. It uses one core, and can't be stopped. */
final class SaxonPeer implements Peer {
  /** Past this depth its tree gives wrong answers, with no error. */
  static final long MAX_DEPTH = 32_767;

  private final Processor processor = new Processor(false);
  private final XdmNode tree;

  SaxonPeer(SyntheticDocument document) {
    try (InputStream text = document.open()) {
      tree = processor.newDocumentBuilder().build(new StreamSource(text));
    } catch (IOException | SaxonApiException e) {
      throw new IllegalStateException("Saxon can't load " + document, e);
    }
  }

  /** It has no index of values. */
  @Override
  public List<Formulation> formulations() {
    return Formulation.load("xquery.xq").stream()
        .filter(each -> !each.name().equals("by value"))
        .toList();
  }

  @Override
  public Optional<String> run(String query, int limitSeconds) {
    try {
      XQueryEvaluator evaluator = processor.newXQueryCompiler().compile(query).load();
      evaluator.setContextItem(tree);
      return Optional.of(evaluator.evaluateSingle().getStringValue());
    } catch (SaxonApiException e) {
      throw new IllegalStateException(query, e);
    }
  }

  @Override
  public void close() {}
}
