package io.spinecut.cluster.derive;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.formats.Format;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.tree.Slice;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The root of a new XML document: a copy of its first source's. Rows come without their namespace
 * declarations, so this declares all that the sources do. That keeps every name's meaning, unless a
 * prefix has several.
 */
final class XmlRoot {
  /** An attribute, as an export writes it. */
  private static final Pattern ATTRIBUTE = Pattern.compile(" ([^ =]+)=(?:\"[^\"]*\"|'[^']*')");

  private static final String DEFAULT = "xmlns";

  /** By the name of the declaration. */
  private final Map<String, String> namespaces = new TreeMap<>();

  private String tag = "";

  /** Takes one source's root as an empty element, and all that the source declares. */
  void add(String emptyRoot, Vocabulary.Bounded<Vocabulary.Declaration> declared) {
    if (!declared.isComplete()) {
      throw ambiguous("the source has thousands of different namespace declarations");
    }
    if (tag.isEmpty()) {
      tag = emptyRoot.substring(1, emptyRoot.length() - "/>".length());
    }
    if (!attributesOf(emptyRoot).contains(DEFAULT)) {
      bind(DEFAULT, "");
    }
    declared.stream()
        .forEach(it ->
            bind(
                it.prefix().isEmpty()
                    ? DEFAULT
                    : DEFAULT + ":" + it.prefix().substring(0, it.prefix().length() - 1),
                it.namespace()));
  }

  private void bind(String name, String namespace) {
    if (!namespaces.computeIfAbsent(name, _ -> namespace).equals(namespace)) {
      throw ambiguous("'" + name + "' is not the same throughout the source");
    }
  }

  private static SpinecutException ambiguous(String cause) {
    return SpinecutException.invalid(
        "AMBIGUOUS_NAMESPACES",
        cause
            + ", so an element that is moved could change its namespace. 'export --path' writes each with its own declarations");
  }

  private static Set<String> attributesOf(String tag) {
    return ATTRIBUTE.matcher(tag).results().map(it -> it.group(1)).collect(Collectors.toSet());
  }

  Frame frame() {
    var head = new ByteArrayOutputStream();
    Output out = new Output(head).write('<').write(tag);
    Set<String> present = attributesOf(tag);
    namespaces.forEach((name, namespace) -> {
      if (!present.contains(name) && !namespace.isEmpty()) {
        new XmlWriter(out).namespace(name, Slice.of(namespace));
      }
    });
    out.write('>').drain();
    return Frame.newBuilder()
        .setFormat(Format.XML.toString())
        .setHead(ByteString.copyFrom(head.toByteArray()))
        .setTail(ByteString.copyFromUtf8("</" + tag.split(" ", 2)[0] + ">"))
        .build();
  }
}
