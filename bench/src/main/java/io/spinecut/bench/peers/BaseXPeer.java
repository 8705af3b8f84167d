package io.spinecut.bench.peers;

import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.basex.core.BaseXException;
import org.basex.core.Command;
import org.basex.core.Context;
import org.basex.core.MainOptions;
import org.basex.core.cmd.CreateDB;
import org.basex.core.cmd.CreateIndex;
import org.basex.core.cmd.XQuery;

/** BaseX over a database in memory, with an index of attributes. It uses one core. */
final class BaseXPeer implements Peer {
  private final Context context = new Context(false);

  BaseXPeer(SyntheticDocument document) {
    context.options.set(MainOptions.MAINMEM, true);
    context.options.set(MainOptions.INTPARSE, true);
    context.options.set(MainOptions.TEXTINDEX, false);
    context.options.set(MainOptions.ATTRINDEX, false);
    try (InputStream text = document.open()) {
      CreateDB create = new CreateDB("peer");
      create.setInput(text);
      create.execute(context);
      // An update retires the summary of paths, which the optimizer would search for minutes.
      new XQuery("insert node <!----> into .").execute(context);
      new CreateIndex("attribute").execute(context);
    } catch (IOException e) {
      throw new UncheckedIOException("BaseX can't load " + document, e);
    }
  }

  @Override
  public List<Formulation> formulations() {
    return Formulation.load("xquery.xq");
  }

  @Override
  public Optional<String> run(String query, int limitSeconds) {
    Command command = new XQuery(query);
    CompletableFuture<Void> alarm =
        CompletableFuture.runAsync(
            command::stop, CompletableFuture.delayedExecutor(limitSeconds, TimeUnit.SECONDS));
    try {
      return Optional.of(command.execute(context));
    } catch (BaseXException e) {
      if (command.stopped()) {
        return Optional.empty();
      }
      throw new UncheckedIOException(query, e);
    } finally {
      alarm.cancel(false);
    }
  }

  @Override
  public void close() {
    context.close();
  }
}
