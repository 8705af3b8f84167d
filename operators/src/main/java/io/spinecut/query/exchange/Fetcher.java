package io.spinecut.query.exchange;

import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.query.rows.SentRows;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Calls holders, for one worker's tasks of one superstep. */
public final class Fetcher {
  /** A thread that has other work for its core while it waits for rows. */
  public interface Waiter {
    void setFetching(boolean isFetching);
  }

  /** Some of one holder's lots, as {@link Fetch#encodeLots} has them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Part(String holder, String address, byte[] lots) {}

  private record Reply(Part part, CompletableFuture<byte[]> rows) {}

  final Ticket ticket;
  final Site site;

  /** By holder, so that the other tasks here don't wait for a silent one in their turn. */
  private final Map<String, LostInput.Report> lost = new ConcurrentHashMap<>();

  public Fetcher(Ticket ticket, Site site) {
    this.ticket = ticket;
    this.site = site;
  }

  /** Throws {@link LostInput} if a task here has lost one of their holders. */
  void require(List<Part> parts) {
    for (int at = 0; !lost.isEmpty() && at < parts.size(); at++) {
      if (lost.get(parts.get(at).holder) instanceof LostInput.Report report) {
        throw new LostInput(report);
      }
    }
  }

  /** One task's calls for the rows in some buckets. */
  final class Calls {
    private final Buckets buckets;
    private final int mergedGroups;
    private final boolean withBuckets;
    private final int window;
    private final SentRows sent = new SentRows();
    private final List<Reply> awaited = new ArrayList<>();
    private final BlockingQueue<Reply> arrived = new LinkedBlockingQueue<>();

    /** So many are under way at once. */
    Calls(Buckets buckets, int mergedGroups, boolean withBuckets, int window) {
      this.withBuckets = withBuckets;
      this.buckets = buckets;
      this.mergedGroups = mergedGroups;
      this.window = window;
    }

    /**
     * If a holder is lost, this hands over what is on its way, and throws {@link LostInput}.
     *
     * @param received gets the parts that the receiver has, or is emptied if it has half of one
     */
    void fetch(
        List<Part> parts,
        RowBlock.Receiver receiver,
        List<Part> received,
        BooleanSupplier cancelled) {
      require(parts);
      List<Part> others = new ArrayList<>(parts);
      others.removeIf(this::isOwn);
      Collections.rotate(others, ThreadLocalRandom.current().nextInt(others.size() + 1));
      Iterator<Part> unasked = others.iterator();
      LostInput loss = null;
      try {
        ask(unasked);
        parts.stream().filter(this::isOwn).forEach(part -> readOwn(part, receiver, received));
        while (!awaited.isEmpty()) {
          Reply reply = next(cancelled);
          awaited.remove(reply);
          try {
            byte[] rows = from(reply.part, reply.rows::join);
            if (loss == null) {
              ask(unasked);
            }
            sent.read(rows, receiver);
            received.add(reply.part);
          } catch (LostInput e) {
            loss = loss != null ? loss : e;
          }
        }
      } finally {
        awaited.forEach(reply -> reply.rows.cancel(false));
      }
      if (loss != null) {
        throw loss;
      }
    }

    private boolean isOwn(Part part) {
      return part.holder.equals(site.name());
    }

    private void readOwn(Part part, RowBlock.Receiver receiver, List<Part> received) {
      Fetch own = Wire.decode(request(part), Fetch::read);
      try {
        received.add(
            from(
                part,
                () -> {
                  site.runs().read(own, receiver);
                  return part;
                }));
      } catch (LostInput e) {
        received.clear();
        throw e;
      }
    }

    private void ask(Iterator<Part> unasked) {
      while (awaited.size() < window && unasked.hasNext()) {
        Part part = unasked.next();
        var reply =
            new Reply(part, site.peers().fetch(part.address, request(part), ticket.patience()));
        awaited.add(reply);
        var _ = reply.rows.whenComplete((_, _) -> arrived.add(reply));
      }
    }

    private byte[] request(Part part) {
      boolean isFar = !site.peers().isOnThisHost(part.address);
      return Fetch.encode(ticket.exchange(), buckets, mergedGroups, withBuckets, isFar, part.lots);
    }

    private Reply next(BooleanSupplier cancelled) {
      Waiter waiter =
          arrived.isEmpty() && Thread.currentThread() instanceof Waiter own ? own : _ -> {};
      waiter.setFetching(true);
      try {
        while (!cancelled.getAsBoolean()) {
          if (arrived.poll(10, TimeUnit.MILLISECONDS) instanceof Reply reply) {
            return reply;
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        waiter.setFetching(false);
      }
      throw new SpinecutException(
          SpinecutException.Kind.CANCELLED, "CANCELLED", "the task was cancelled");
    }
  }

  private <T> T from(Part part, Supplier<T> reply) {
    try {
      return reply.get();
    } catch (CompletionException | SpinecutException e) {
      if (!((e instanceof CompletionException ? e.getCause() : e)
          instanceof SpinecutException cause)) {
        throw e;
      }
      if (!cause.code().equals(LostInput.CODE)) {
        throw cause;
      }
      var report = new LostInput.Report(part.holder, site.name(), !LostInput.isUnreachable(cause));
      lost.put(part.holder, report);
      throw new LostInput(report);
    }
  }
}
