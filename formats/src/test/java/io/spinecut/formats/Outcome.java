package io.spinecut.formats;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Slice;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.v3.DocumentWalk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;

/**
 * What an ingest comes to, as one string: the nodes, such as {@code (a @x='1' 'text')}, or else
 * {@code !CODE} and the message.
 */
final class Outcome {
  private Outcome() {}

  static IngestOptions whole(Format format) {
    return IngestOptions.of(format).withThreads(1).withChunkBytes(Splitter.MAX_SLICE_BYTES);
  }

  static String of(byte[] source, IngestOptions options) {
    try (LocalDocument document = LocalIngest.inMemory(source, options)) {
      return nodes(document.manifest(), document.chunks());
    } catch (SpinecutException refusal) {
      return of(refusal);
    }
  }

  static String of(SpinecutException refusal) {
    if (refusal.kind() != SpinecutException.Kind.INVALID) {
      throw refusal;
    }
    return "!" + refusal.code() + " " + refusal.getMessage();
  }

  static boolean isRefusal(String outcome) {
    return outcome.startsWith("!");
  }

  static byte[] exported(byte[] source, IngestOptions options) {
    var out = new ByteArrayOutputStream();
    try (LocalDocument document = LocalIngest.inMemory(source, options)) {
      Exporter.export(document.manifest(), document.chunks()::get, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  static String nodes(Layout layout, List<? extends Chunk> chunks) {
    var text = new StringBuilder();
    DocumentWalk.walk(
        layout,
        chunks::get,
        new DocumentVisitor() {
          @Override
          public void open(Label label) {
            switch (label.kind()) {
              case ELEMENT -> text.append(element(label.name(), label.type()));
              case TEXT -> text.append(" '");
              case COMMENT -> text.append(" #'");
              case PROCESSING_INSTRUCTION -> text.append(" ?").append(label.name()).append('\'');
              default -> {}
            }
          }

          @Override
          public void attribute(String name, Slice value) {
            text.append(" @").append(name).append("='").append(value).append('\'');
          }

          @Override
          public void content(Slice part) {
            text.append(part);
          }

          @Override
          public void close(Label label) {
            switch (label.kind()) {
              case ELEMENT -> text.append(')');
              case DOCUMENT -> {}
              default -> text.append('\'');
            }
          }
        });
    return text.toString().stripLeading();
  }

  static String element(String name, JsonType type) {
    return "(" + name + (type == JsonType.NONE ? "" : ":" + type.name().toLowerCase(Locale.ROOT));
  }
}
