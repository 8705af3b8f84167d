package io.spinecut.reference.evaluator;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Reads a well-formed document into memory, and returns its document node. */
public final class TreeReader {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private TreeReader() {}

  public static TreeNode read(byte[] text, Notation notation) {
    return notation == Notation.XML
        ? readXml(text, new byte[0])
        : readJson(text, notation == Notation.JSONL);
  }

  /** {@code dtd} stands for the external subset, whatever the document calls it. */
  public static TreeNode readXml(byte[] text, byte[] dtd) {
    XMLInputFactory factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
    factory.setProperty(XMLInputFactory.IS_COALESCING, true);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, Integer.MAX_VALUE);
    factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTES_PER_ELEMENT, Integer.MAX_VALUE);
    factory.setXMLResolver((_, _, _, _) -> new ByteArrayInputStream(dtd));
    TreeBuilder tree = new TreeBuilder();
    try {
      XMLStreamReader xml = factory.createXMLStreamReader(new ByteArrayInputStream(text));
      while (xml.hasNext()) {
        switch (xml.next()) {
          case XMLStreamConstants.START_ELEMENT -> openElement(xml, tree);
          case XMLStreamConstants.END_ELEMENT -> tree.close();
          case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA, XMLStreamConstants.SPACE ->
              tree.text(xml.getText());
          case XMLStreamConstants.COMMENT -> tree.note(NodeKind.COMMENT, "", xml.getText());
          case XMLStreamConstants.PROCESSING_INSTRUCTION ->
              tree.note(NodeKind.PROCESSING_INSTRUCTION, xml.getPITarget(), xml.getPIData());
          default -> {}
        }
      }
    } catch (XMLStreamException e) {
      throw new IllegalArgumentException("malformed XML", e);
    }
    return tree.finish();
  }

  private static void openElement(XMLStreamReader xml, TreeBuilder tree) {
    tree.open(xml.getLocalName(), JsonType.NONE);
    for (int i = 0; i < xml.getAttributeCount(); i++) {
      String name = xml.getAttributeLocalName(i);
      if (!name.equals("xmlns") && !name.startsWith("xmlns:")) {
        tree.attribute(name, xml.getAttributeValue(i));
      } else {
        tree.declare(name, xml.getAttributeValue(i));
      }
    }
  }

  private static TreeNode readJson(byte[] text, boolean lines) {
    TreeBuilder tree = new TreeBuilder();
    if (lines) {
      tree.open("json", JsonType.ARRAY);
    }
    try (JsonParser json = JSON.createParser(text)) {
      String name = lines ? "_" : "json";
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        switch (token) {
          case FIELD_NAME -> {}
          case START_OBJECT -> tree.open(name, JsonType.OBJECT);
          case START_ARRAY -> tree.open(name, JsonType.ARRAY);
          case END_OBJECT, END_ARRAY -> tree.close();
          case VALUE_NULL -> scalar(tree, name, JsonType.NULL, "");
          case VALUE_TRUE, VALUE_FALSE -> scalar(tree, name, JsonType.BOOLEAN, json.getText());
          case VALUE_STRING -> scalar(tree, name, JsonType.STRING, json.getText());
          default -> scalar(tree, name, JsonType.NUMBER, json.getText());
        }
        name = token == JsonToken.FIELD_NAME ? json.currentName() : "_";
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed JSON", e);
    }
    if (lines) {
      tree.close();
    }
    return tree.finish();
  }

  private static void scalar(TreeBuilder tree, String name, JsonType type, String text) {
    tree.open(name, type);
    tree.text(text);
    tree.close();
  }
}
