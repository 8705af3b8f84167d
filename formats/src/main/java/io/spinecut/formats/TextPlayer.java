package io.spinecut.formats;

import io.spinecut.formats.json.JsonWriter;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.results.rows.Buffer;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.Recording;
import java.util.Arrays;

/** Writes recordings as an export would. */
public final class TextPlayer implements Recording.Player {
  private static final int OUTPUT_BYTES = 1 << 10;

  private final Buffer text = new Buffer(256);
  private final Output out = new Output(text.appender(), OUTPUT_BYTES);
  private final Recording.Labels labels = new Recording.Labels();
  private boolean xml;

  @Override
  public byte[] play(byte[] recording) {
    Recording.replay(recording, labels, this::begin);
    return end();
  }

  @Override
  public DocumentVisitor begin(Label root) {
    text.clear();
    xml = root.type() == JsonType.NONE;
    return xml ? new XmlWriter(out) : new JsonWriter(out, false);
  }

  @Override
  public byte[] end() {
    out.drain();
    // A JSON writer ends a value with a newline.
    return Arrays.copyOf(text.bytes(), text.size() - (xml ? 0 : 1));
  }
}
