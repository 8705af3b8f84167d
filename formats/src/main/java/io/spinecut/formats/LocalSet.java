package io.spinecut.formats;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.Layout;
import java.util.List;
import java.util.SortedMap;

/** What a query reads in this process: one document, or several by their names. */
public record LocalSet(Layout layout, List<Chunk> chunks) {
  public static LocalSet of(LocalDocument only) {
    return new LocalSet(only.manifest(), only.chunks());
  }

  /** Each is version 1. */
  public static LocalSet of(SortedMap<String, LocalDocument> documents, String own) {
    var list =
        new DocumentList(
            documents.keySet().stream().map(name -> new DocumentList.Entry(name, 1)).toList(),
            documents.headMap(own).size());
    return new LocalSet(
        new DocumentSet(list, documents.values().stream().map(LocalDocument::manifest).toList()),
        documents.values().stream().flatMap(it -> it.chunks().stream()).toList());
  }
}
