package io.spinecut.cluster.queries;

import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds how many queries run and wait, and shares both among users. A free place goes to the user
 * with the fewest running. One user never holds more than three quarters of the places, so
 * another's query need not wait behind a batch of long ones. When the line is full, the newest
 * query of the user with the most waiting is refused.
 */
final class Admission {
  /** A query's place. It must be given back with {@link #leave}. */
  static final class Ticket {
    /** Completes when the query may run, or fails with {@code TOO_MANY_QUERIES}. */
    final CompletableFuture<Boolean> turn = new CompletableFuture<>();

    private final User user;
    private boolean running;

    private Ticket(User user) {
      this.user = user;
    }
  }

  private static final class User {
    final String name;
    final Deque<Ticket> waiting = new ArrayDeque<>();
    int running;
    long lastTurn;

    User(String name) {
      this.name = name;
    }
  }

  private final int mostRunning;
  private final int mostWaiting;
  private final Map<String, User> users = new LinkedHashMap<>();
  private int running;
  private int waiting;
  private long turns;

  Admission(int mostRunning, int mostWaiting) {
    this.mostRunning = mostRunning;
    this.mostWaiting = mostWaiting;
  }

  /** Throws {@code TOO_MANY_QUERIES} if it is this query that has no room. */
  Ticket enter(String name) {
    Ticket ticket;
    Ticket refused = null;
    List<Ticket> admitted;
    synchronized (this) {
      User user = users.computeIfAbsent(name, User::new);
      ticket = new Ticket(user);
      user.waiting.add(ticket);
      waiting++;
      admitted = admit();
      if (waiting > mostWaiting) {
        User greediest = user;
        for (User other : users.values()) {
          greediest = other.waiting.size() > greediest.waiting.size() ? other : greediest;
        }
        refused = greediest.waiting.getLast();
        remove(refused);
      }
    }
    admitted.forEach(each -> each.turn.complete(true));
    if (refused != null) {
      SpinecutException full =
          new SpinecutException(
              SpinecutException.Kind.OVERLOADED,
              "TOO_MANY_QUERIES",
              "this coordinator already has " + mostWaiting + " queries waiting; try again later");
      if (refused.equals(ticket)) {
        throw full;
      }
      refused.turn.completeExceptionally(full);
    }
    return ticket;
  }

  /** Repeating it is harmless. */
  void leave(Ticket ticket) {
    List<Ticket> admitted;
    synchronized (this) {
      remove(ticket);
      admitted = admit();
    }
    admitted.forEach(each -> each.turn.complete(true));
  }

  synchronized int running() {
    return running;
  }

  synchronized int waiting() {
    return waiting;
  }

  private void remove(Ticket ticket) {
    User user = ticket.user;
    if (ticket.running) {
      ticket.running = false;
      user.running--;
      running--;
    } else if (user.waiting.remove(ticket)) {
      waiting--;
    }
    if (user.running == 0 && user.waiting.isEmpty()) {
      users.remove(user.name, user);
    }
  }

  private List<Ticket> admit() {
    List<Ticket> admitted = new ArrayList<>();
    while (running < mostRunning && waiting > 0) {
      User next =
          users.values().stream()
              .filter(user -> !user.waiting.isEmpty())
              .min(
                  Comparator.<User>comparingInt(user -> user.running)
                      .thenComparingLong(user -> user.lastTurn))
              .orElseThrow();
      if (next.running >= mostRunning - mostRunning / 4) {
        break;
      }
      Ticket ticket = next.waiting.removeFirst();
      ticket.running = true;
      next.running++;
      next.lastTurn = ++turns;
      running++;
      waiting--;
      admitted.add(ticket);
    }
    return admitted;
  }
}
