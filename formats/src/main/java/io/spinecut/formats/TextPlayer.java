package io.spinecut.formats;

import io.spinecut.formats.json.JsonWriter;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.Recording;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** Writes recordings as an export would. */
public final class TextPlayer implements Recording.Player {
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();
  private final Output out = new Output(text);
  private final Recording.Labels labels = new Recording.Labels();
  private boolean xml;

  @Override
  public byte[] play(byte[] recording) {
    text.reset();
    Recording.replay(recording, labels, this::writerFor);
    out.drain();
    // A JSON writer ends a value with a newline.
    return Arrays.copyOf(text.toByteArray(), text.size() - (xml ? 0 : 1));
  }

  private DocumentVisitor writerFor(Label root) {
    xml = root.type() == JsonType.NONE;
    return xml ? new XmlWriter(out) : new JsonWriter(out, false);
  }
}
