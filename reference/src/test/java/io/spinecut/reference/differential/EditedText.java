package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.json.JsonWriter;
import io.spinecut.formats.source.Output;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.format.v3.DocumentWalk;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What an append should give: a plain list of tokens, into which others are put. */
final class EditedText implements DocumentVisitor {
  /** An element, whose children are the tokens from {@code start} up to {@code close}. */
  record Element(long position, long depth, JsonType type, int start, int close) {}

  /** In the order of their closes, so the root is the last. */
  final List<Element> elements = new ArrayList<>();

  final Set<String> rootNamespaces = new HashSet<>();

  private final Format format;
  private final List<Consumer<DocumentVisitor>> tokens = new ArrayList<>();
  private final Deque<Long> positions = new ArrayDeque<>();
  private final Deque<Integer> starts = new ArrayDeque<>();
  private long nodes;

  EditedText(String text, Format format) {
    this.format = format;
    Grown whole = Grown.of(text, IngestOptions.of(format));
    DocumentWalk.walk(whole.manifest(), whole.chunks()::get, this);
  }

  String with(EditedText source, Element target) {
    Element root = source.elements.getLast();
    List<Consumer<DocumentVisitor>> all = new ArrayList<>(tokens);
    all.addAll(target.close, source.tokens.subList(root.start, root.close));
    var text = new ByteArrayOutputStream();
    var out = new Output(text);
    DocumentVisitor writer =
        format == Format.XML
            ? new io.spinecut.formats.xml.XmlWriter(out)
            : new JsonWriter(out, format == Format.JSONL);
    all.forEach(token -> token.accept(writer));
    out.drain();
    return text.toString(UTF_8);
  }

  @Override
  public void open(Label label) {
    tokens.add(out -> out.open(label));
    positions.push(nodes++);
    starts.push(tokens.size());
  }

  @Override
  public void namespace(String name, Slice value) {
    Slice copy = Slice.of(value.toString());
    tokens.add(tokens.removeLast().andThen(out -> out.namespace(name, copy)));
    if (positions.size() == 2) {
      rootNamespaces.add(name + "=" + value);
    }
  }

  @Override
  public void attribute(String name, Slice value) {
    Slice copy = Slice.of(value.toString());
    tokens.add(tokens.removeLast().andThen(out -> out.attribute(name, copy)));
    nodes++;
  }

  @Override
  public void content(Slice part) {
    Slice copy = new Slice().set(part.toArray(), 0, part.length());
    tokens.add(out -> out.content(copy));
  }

  @Override
  public void close(Label label) {
    var node =
        new Element(positions.pop(), positions.size(), label.type(), starts.pop(), tokens.size());
    if (label.kind() == NodeKind.ELEMENT) {
      elements.add(node);
    }
    tokens.add(out -> out.close(label));
  }
}
