package io.spinecut.cluster.derive;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.Format;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.DocumentName;
import java.util.List;

/** A way to make a document from another. */
public non-sealed interface Derivation extends Recipe {
  /** The versions that are read. */
  interface Source {
    /** Of the document that the query is sent to. */
    boolean isXml();

    /** The same for each that a name in the query stands for. */
    List<Boolean> areXml(DocumentName name);

    /** The new root, if the rows are XML. */
    Root root();

    /** The query's first row, if it has one. */
    default Answer first(Query query) {
      return page(query, new Page(0, 1));
    }

    Answer page(Query query, Page page);

    /** Has every row of the query stored on the {@link #shelf}, in place of any before. */
    Query.Result store(Query query);

    /** The same for the rows of several queries, which are left as sorted runs. */
    List<Run> sortIntoRuns(List<Query> queries);

    Shelf shelf();
  }

  /** A new document's root, and the namespaces that it leaves its rows to declare. */
  record Root(Frame frame, Declaring rows) {
    static final Root JSON_ARRAY =
        new Root(
            Frame.newBuilder()
                .setFormat(Format.JSON.toString())
                .setHead(ByteString.copyFromUtf8("["))
                .setTail(ByteString.copyFromUtf8("]"))
                .build(),
            Declaring.NOTHING);
  }

  /** What it has found, and advice for the user. */
  record Outcome(Origin.Builder origin, List<String> hints) {}

  /** What it reads. */
  Query query();

  /** The part of that query which decides what is kept. */
  default Query selection() {
    return query();
  }

  @Override
  default List<Query> queries() {
    return List.of(query());
  }

  /** Has the crew draft the new document. */
  Outcome draft(Source source, Crew crew);
}
