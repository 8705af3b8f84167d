package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.ingest.proto.SmallAppend;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.CsvColumns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A small append at a document's root, with all of its source.
 *
 * @param table what a conversion has found out about the columns. It has no skipped lines
 * @param tokenId of the request that sent it, or empty
 */
record WaitingAppend(Upload upload, ByteString text, SkippedLines table, String tokenId) {
  SmallAppend toMessage() {
    var message =
        SmallAppend.newBuilder().setUpload(upload.toByteString()).setText(text).setTokenId(tokenId);
    table
        .types()
        .forEach(
            (name, type) -> message.addColumnsBuilder().setName(name).setType(type.toString()));
    table
        .columns()
        .byName()
        .forEach((name, cells) ->
            message.putCells(
                name,
                SmallAppend.Cells.newBuilder()
                    .setHasText(cells.hasText())
                    .setHasNumbers(cells.hasNumbers())
                    .setHasSeconds(cells.hasSeconds())
                    .build()));
    return message.build();
  }

  static WaitingAppend of(SmallAppend message) throws InvalidProtocolBufferException {
    Map<String, ColumnType> types = new LinkedHashMap<>();
    message.getColumnsList().forEach(it -> types.put(it.getName(), ColumnType.parse(it.getType())));
    Map<String, CsvColumns.Content> cells = new HashMap<>();
    message
        .getCellsMap()
        .forEach((name, it) ->
            cells.put(
                name,
                new CsvColumns.Content(it.getHasText(), it.getHasNumbers(), it.getHasSeconds())));
    return new WaitingAppend(
        Upload.parseFrom(message.getUpload()),
        message.getText(),
        new SkippedLines(0, List.of(), "", new CsvColumns(cells), types),
        message.getTokenId());
  }
}
