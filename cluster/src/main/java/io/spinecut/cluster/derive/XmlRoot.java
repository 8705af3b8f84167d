package io.spinecut.cluster.derive;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.formats.Format;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.tree.Slice;
import java.io.ByteArrayOutputStream;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The root of a new XML document: a copy of its first source's. It declares all that the sources
 * do, so that the rows need not. Where a prefix has several meanings, each row declares its own.
 */
final class XmlRoot {
  /** An attribute, as an export writes it. */
  private static final Pattern ATTRIBUTE = Pattern.compile(" ([^ =]+)=(?:\"[^\"]*\"|'[^']*')");

  private static final String DEFAULT = "xmlns";

  /** By the name of the declaration. */
  private final Map<String, String> namespaces = new TreeMap<>();

  private final Set<String> ambiguous = new HashSet<>();
  private String tag = "";

  /** Takes one source's root as an empty element, and all that the source declares. */
  void add(String emptyRoot, Vocabulary.Bounded<Vocabulary.Declaration> declared) {
    if (!declared.isComplete()) {
      ambiguous.add(DEFAULT); // Any may be.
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
      ambiguous.add(name);
    }
  }

  private static Set<String> attributesOf(String tag) {
    return ATTRIBUTE.matcher(tag).results().map(it -> it.group(1)).collect(Collectors.toSet());
  }

  Derivation.Root finish() {
    return new Derivation.Root(
        frame(),
        ambiguous.isEmpty()
            ? Declaring.NOTHING
            : ambiguous.contains(DEFAULT)
                ? Declaring.ITS_SCOPE_AND_A_DEFAULT
                : Declaring.ITS_SCOPE);
  }

  private Frame frame() {
    var head = new ByteArrayOutputStream();
    Output out = new Output(head).write('<').write(tag);
    Set<String> present = attributesOf(tag);
    namespaces.forEach((name, namespace) -> {
      if (ambiguous.isEmpty() && !present.contains(name) && !namespace.isEmpty()) {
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
