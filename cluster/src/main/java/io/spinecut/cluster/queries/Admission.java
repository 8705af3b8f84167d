package io.spinecut.cluster.queries;

import io.spinecut.cluster.results.Shares;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds how many queries run and wait, and their bytes, and shares all three among users. A free
 * place goes to the user with the fewest running, and then to the one who will have had least when
 * his query has run. One user never holds more than three quarters of the places, so another's
 * query need not wait behind a batch of long ones. When the line is full, the newest query of the
 * user with the most waiting is refused.
 *
 * <p>Under {@linkplain Pressure overload} there are fewer places and a shorter line. A quiet user,
 * who is among those who ask for least, then passes the line to places that the others can't have.
 * He goes first on the workers as soon as a few users' queries are slow.
 */
final class Admission {
  /** For each ordinary place. Quiet users ask for little, so most of these are free. */
  private static final int QUIET_PLACES = 2;

  /** Their users only seem quiet, so such queries leave most of the quiet places free. */
  private static final int MOST_UNDERPRICED = 6;

  /** An older query was not part of the rush. */
  private static final long EVICTABLE_NANOS = 30_000_000_000L;

  /** So many users without a place are no burst of anybody's, but overload. */
  private static final int CROWD = 32;

  /** So many users with a slow query are overload too, whose line is on the workers. */
  private static final int SLOW_CROWD = CROWD / 2;

  /** So many show that a new query would stand in line there. */
  private static final int SLOW_FEW = 3;

  /** A query with less work than this hardly waits on the workers, or makes others wait. */
  private static final long COSTLY_NANOS = 10_000_000;

  /** A new user's query is read even if there is no room, while fewer than this are being read. */
  private static final int MOST_SAMPLED = 16;

  /** A query's place. It must be given back with {@link #leave}. */
  static final class Ticket {
    /** Completes when the query may run, or fails with {@code TOO_MANY_QUERIES}. */
    final CompletableFuture<Boolean> turn = new CompletableFuture<>();

    /** Fails with {@code TOO_MANY_QUERIES} if the query has to give up the place that it has. */
    final CompletableFuture<Boolean> eviction = new CompletableFuture<>();

    private final User user;
    private final Room.Place bytes;
    private final QueryCosts.Kind kind;
    private final double expectedNanos;
    private final long enteredNanos;
    private long startedNanos;
    private boolean running;
    private boolean passed;
    private boolean leads;
    private boolean costly;

    private Ticket(
        User user,
        Room.Place bytes,
        QueryCosts.Kind kind,
        double expectedNanos,
        boolean costly,
        long now) {
      this.costly = costly;
      this.kind = kind;
      this.expectedNanos = expectedNanos;
      this.user = user;
      this.bytes = bytes;
      enteredNanos = now;
    }

    /** Throws if it has lost its place, in line or after its turn. */
    void checkKept() {
      if (turn.isCompletedExceptionally() || eviction.isCompletedExceptionally()) {
        throw full("queries waiting");
      }
    }

    /** Whether it has had its turn as a quiet user's, and so goes first on the workers. */
    boolean leads() {
      return leads;
    }

    private boolean holdsCostlyPlace() {
      return !passed && costly;
    }

    /** For a query that has had its turn. */
    long queuedNanos() {
      return startedNanos - enteredNanos;
    }
  }

  private static final class User {
    final Deque<Ticket> waiting = new ArrayDeque<>();
    final Demand demand;
    int running;
    int coming;

    User(long now) {
      demand = new Demand(now);
    }
  }

  /** Among users with as many queries, the least goes first. */
  private record Rank(boolean busy, double work) implements Comparable<Rank> {
    @Override
    public int compareTo(Rank other) {
      return busy != other.busy
          ? Boolean.compare(busy, other.busy)
          : Double.compare(work, other.work);
    }
  }

  private final int mostRunning;
  private final Shares bytes;
  private final LongSupplier clockNanos;
  private final Pressure pressure;
  private final QueryCosts costs = new QueryCosts();
  private final Map<String, User> users = new HashMap<>();
  private final SequencedSet<Ticket> started = new LinkedHashSet<>();
  private final Set<User> inLine = new LinkedHashSet<>();

  /** Tickets' turns to complete once the lock is free, since that runs their queries. */
  private final List<Runnable> news = new ArrayList<>();

  private int running;

  /** Of those running, the ones in the places for quiet users. */
  private int passed;

  /** Of the others, the costly ones. */
  private int costly;

  private int waiting;

  /** The queries that are {@linkplain #expect expected}, and how many users they are of. */
  private int coming;

  private int comingUsers;
  private final Demand all;
  private double mostAskedByQuiet;

  /** How many users had a slow query running at the last sweep. */
  private long slowUsers;

  private long now;
  private long sweptNanos;

  Admission(int mostRunning, int mostWaiting, long mostBytes, LongSupplier clockNanos) {
    this.mostRunning = mostRunning;
    this.clockNanos = clockNanos;
    bytes = new Shares(MemoryUse.ADMITTED_QUERIES.room(mostBytes), () -> full("large queries"));
    sweptNanos = clockNanos.getAsLong();
    all = new Demand(sweptNanos);
    pressure = new Pressure(mostRunning, mostWaiting, sweptNanos);
  }

  /**
   * Counts a query that has yet to be read and to {@link #enter}, or throws if that would refuse
   * it. Otherwise any number could be on their way to a line that still has room.
   */
  Room.Place expect(String name, long size) {
    return change(() -> {
      User user = userWithRoomFor(name, size);
      double expected = user.demand.guess(all.typical());
      boolean hasRoom =
          Math.min(takenPlaces(), pressure.places()) + waiting + coming
                  < pressure.places() + pressure.line()
              && (waiting < pressure.line() || mayStart(user, expected >= COSTLY_NANOS));
      if (!hasRoom
          && !(user.coming == 0 && (needsSample(user) || hasPrecedence(user, expected, false)))) {
        user.demand.unpriced(now);
        throw refuse();
      }
      countComing(user, 1);
      AtomicBoolean closed = new AtomicBoolean();
      return () -> {
        if (!closed.getAndSet(true)) {
          countComing(user, -1);
        }
      };
    });
  }

  /** Only reading one of his queries can show that a user is quiet. */
  private boolean needsSample(User user) {
    return user.demand.isUnknown()
        && user.running + user.waiting.size() == 0
        && coming < MOST_SAMPLED;
  }

  private synchronized void countComing(User user, int change) {
    comingUsers += Integer.signum(user.coming + change) - Integer.signum(user.coming);
    user.coming += change;
    coming += change;
  }

  Ticket enter(String name, long size) {
    return enter(name, size, QueryCosts.Kind.UNKNOWN);
  }

  /** Throws {@code TOO_MANY_QUERIES} if it is this query that has no room. */
  Ticket enter(String name, long size, QueryCosts.Kind kind) {
    return change(() -> {
      User user = userWithRoomFor(name, size);
      double expected = costs.nanos(kind);
      boolean isCostly = expected >= COSTLY_NANOS || isInDoubt(kind);
      if (waiting >= pressure.line()
          && !mayStart(user, isCostly)
          && !hasPrecedence(user, expected, isUnderpriced(kind, expected, isCostly))) {
        chargeRefusal(user, kind);
        throw refuse();
      }
      pressure.arrived();
      Ticket ticket = new Ticket(user, bytes.enter(name, size), kind, expected, isCostly, now);
      if (hasPlaceFor(ticket)) {
        start(ticket);
      } else {
        user.waiting.add(ticket);
        inLine.add(user);
        waiting++;
        shed();
      }
      return ticket;
    });
  }

  /**
   * Cheap queries end first, so a prediction is too low while costly ones still run. A new text is
   * therefore doubted beside one on its document that is slow, or is the first there.
   */
  private boolean isInDoubt(QueryCosts.Kind kind) {
    if (costs.isProven(kind)) {
      return false;
    }
    boolean isFirst = !costs.isProven(kind.anyText());
    return started.stream()
        .anyMatch(it -> it.kind.document().equals(kind.document()) && (isFirst || isSlow(it)));
  }

  private boolean isSlow(Ticket running) {
    return now - running.startedNanos > Pressure.WINDOW_NANOS;
  }

  /** Repeating it is harmless. */
  void leave(Ticket ticket, Work work) {
    var _ =
        change(() -> {
          if (ticket.running) {
            learn(ticket, work);
          }
          remove(ticket);
          admit();
          return ticket;
        });
  }

  private void learn(Ticket ticket, Work work) {
    long nanos = QueryCosts.LEAST_NANOS + work.taskNanos();
    double expected = costs.nanos(ticket.kind);
    if (work.finished() || nanos > expected) {
      ticket.user.demand.ran(nanos, now);
      all.ran(nanos, now);
      costs.ran(ticket.kind, (double) nanos, work.finished());
    } else if (costs.knows(ticket.kind)) {
      ticket.user.demand.failed(nanos, expected, now);
      all.failed(nanos, expected, now);
    } else {
      ticket.user.demand.unpriced(now);
    }
    if (work.finished() && ticket.holdsCostlyPlace()) {
      pressure.costlyEnded(work.busyShare());
    }
  }

  private void chargeRefusal(User user, QueryCosts.Kind kind) {
    if (costs.knows(kind)) {
      user.demand.refused(costs.nanos(kind), now);
    } else {
      user.demand.unpriced(now);
    }
  }

  /** The work that a user has lately asked for, with his next query, in nanoseconds of tasks. */
  double askedBy(String name) {
    return change(() -> askedBy(userWithRoomFor(name, 0)));
  }

  boolean isOverloaded() {
    return change(pressure::isOverloaded);
  }

  synchronized int running() {
    return running;
  }

  synchronized int waiting() {
    return waiting;
  }

  private <T> T change(Supplier<T> work) {
    List<Runnable> told = List.of();
    try {
      synchronized (this) {
        try {
          catchUp();
          return work.get();
        } finally {
          told = List.copyOf(news);
          news.clear();
        }
      }
    } finally {
      told.forEach(Runnable::run);
    }
  }

  private void catchUp() {
    now = clockNanos.getAsLong();
    int unplaced = waiting + Math.max(0, running + coming - mostRunning);
    List<Integer> limits = limits();
    boolean wasOverloaded = pressure.isOverloaded();
    pressure.advance(now, unplaced > 0);
    boolean isSweepDue = now - sweptNanos > Pressure.WINDOW_NANOS;
    boolean isRushed = isSweepDue && pressure.isRushed(now);
    if (isSweepDue) {
      slowUsers = started.stream().filter(this::isSlow).map(it -> it.user).distinct().count();
    }
    if ((unplaced >= CROWD && inLine.size() + comingUsers >= CROWD)
        || (isRushed && slowUsers >= SLOW_CROWD)) {
      pressure.overload(now);
    }
    if (!limits().equals(limits)) {
      admit();
      shed();
    }
    if (isSweepDue || pressure.isOverloaded() != wasOverloaded) {
      sweptNanos = now;
      users
          .values()
          .removeIf(
              it -> it.running + it.coming + it.waiting.size() == 0 && it.demand.isForgotten(now));
      mostAskedByQuiet = mostAskedByQuiet();
      if (pressure.isOverloaded()) {
        countSlowAsCostly();
        evict();
      }
    }
  }

  private void countSlowAsCostly() {
    started.forEach(ticket -> ticket.costly |= isSlow(ticket));
    costly = (int) started.stream().filter(Ticket::holdsCostlyPlace).count();
    admit();
  }

  private List<Integer> limits() {
    return List.of(pressure.places(), pressure.costlyPlaces(), pressure.line());
  }

  /**
   * What a crowd started before the overload was noticed is a queue too, on the workers. They serve
   * the oldest first, so the newest lose least. A few users' queries delay nobody else there.
   */
  private void evict() {
    List<Ticket> backlog = started.stream().filter(Ticket::holdsCostlyPlace).toList();
    int surplus = backlog.size() - pressure.backlog();
    if (surplus <= 0 || started.stream().map(it -> it.user).distinct().count() < SLOW_CROWD) {
      return;
    }
    backlog.reversed().stream()
        .filter(ticket -> now - ticket.startedNanos < EVICTABLE_NANOS)
        .limit(surplus)
        .forEach(ticket -> news.add(() -> ticket.eviction.completeExceptionally(full("queries"))));
  }

  /**
   * The quiet users are those who ask for least, and together for a quarter of what gets done.
   * Since that may be nothing, so is anyone who asks for a quarter of what the median user does.
   */
  private double mostAskedByQuiet() {
    double[] ascending = users.values().stream().mapToDouble(this::askedBy).sorted().toArray();
    double median = ascending.length == 0 ? 0 : ascending[(ascending.length - 1) / 2];
    double left = all.had(now) / 4;
    double most = 0;
    for (double asked : ascending) {
      if (asked > left) {
        break;
      }
      left -= asked;
      most = asked;
    }
    return Math.max(median / 4, Math.max(left, most));
  }

  /** With his next query. */
  private double askedBy(User user) {
    return askedBy(user, user.demand.guess(all.typical()));
  }

  private double askedBy(User user, double expected) {
    return user.demand.asked(expected, now);
  }

  private User userWithRoomFor(String name, long size) {
    bytes.check(name, size);
    return users.computeIfAbsent(name, _ -> new User(now));
  }

  /** Whether a full line is no reason to refuse this user. */
  private boolean hasPrecedence(User user, double expected, boolean isUnderpriced) {
    return mayPass(user, expected, isUnderpriced) || displacesAnother(user, expected);
  }

  private SpinecutException refuse() {
    pressure.arrived();
    return full("queries waiting");
  }

  private boolean hasPlaceFor(Ticket ticket) {
    return mayStart(ticket.user, ticket.costly) || mayPass(ticket);
  }

  private boolean mayStart(User user, boolean isCostly) {
    int places = pressure.places();
    return running < mostRunning
        && takenPlaces() < places
        && user.running < places - places / 4
        && (!isCostly || costly < pressure.costlyPlaces());
  }

  /** However many costly queries run, they leave a quarter of the places to cheap ones. */
  private int takenPlaces() {
    int places = pressure.places();
    return running - passed - Math.max(0, costly - (places - places / 4));
  }

  private boolean mayPass(Ticket ticket) {
    return mayPass(ticket.user, ticket.expectedNanos, isUnderpriced(ticket));
  }

  private boolean mayPass(User user, double expected, boolean isUnderpriced) {
    return user.running == 0
        && running < mostRunning
        && passed < QUIET_PLACES * pressure.places()
        && isQuiet(user, expected)
        && !(isUnderpriced && underpricedPassers() >= MOST_UNDERPRICED);
  }

  private boolean isUnderpriced(Ticket ticket) {
    return isUnderpriced(ticket.kind, ticket.expectedNanos, ticket.costly);
  }

  /** Whether it counts as costly, but no answer on its document has shown how costly. */
  private boolean isUnderpriced(QueryCosts.Kind kind, double expected, boolean isCostly) {
    return isCostly && (expected < COSTLY_NANOS || !costs.isProven(kind.anyText()));
  }

  private long underpricedPassers() {
    return started.stream().filter(it -> it.passed && isUnderpriced(it)).count();
  }

  private boolean isQuiet(User user, double expected) {
    return pressure.isOverloaded() && askedBy(user, expected) <= mostAskedByQuiet;
  }

  /** A place in line changes hands only for a plain reason, since its query has been read. */
  private boolean displacesAnother(User user, double expected) {
    if (inLine.isEmpty()) {
      return false;
    }
    User greediest = greediest();
    int lead = greediest.waiting.size() - user.waiting.size() - 1;
    if (lead != 0) {
      return lead > 0;
    }
    Rank own = rank(user, expected);
    return new Rank(own.busy, 2 * own.work).compareTo(rankInLine(greediest)) < 0;
  }

  private User greediest() {
    return Collections.max(
        inLine,
        Comparator.<User>comparingInt(user -> user.waiting.size()).thenComparing(this::rankInLine));
  }

  private Rank rankInLine(User user) {
    return rank(user, user.waiting.getFirst().expectedNanos);
  }

  /** Short of overload a query's cost is left out, so that cheap ones can't starve it. */
  private Rank rank(User user, double expected) {
    return isQuiet(user, expected)
        ? new Rank(false, askedBy(user, expected))
        : new Rank(
            true,
            user.demand.had(now)
                + QueryCosts.LEAST_NANOS
                + (pressure.isOverloaded() ? expected : 0));
  }

  private void shed() {
    while (waiting > pressure.line()) {
      Ticket refused = greediest().waiting.getLast();
      remove(refused);
      chargeRefusal(refused.user, refused.kind);
      news.add(() -> refused.turn.completeExceptionally(full("queries waiting")));
    }
  }

  private boolean hasPlace() {
    int places = pressure.places();
    return running < mostRunning && (takenPlaces() < places || passed < QUIET_PLACES * places);
  }

  private void admit() {
    while (waiting > 0 && hasPlace()) {
      Ticket ticket =
          inLine.stream()
              .filter(user -> hasPlaceFor(user.waiting.getFirst()))
              .min(
                  Comparator.<User>comparingInt(user -> user.running)
                      .thenComparing(this::rankInLine))
              .map(user -> user.waiting.getFirst())
              .orElse(null);
      if (ticket == null) {
        break;
      }
      leaveLine(ticket);
      start(ticket);
    }
  }

  private void start(Ticket ticket) {
    ticket.passed = mayPass(ticket);
    ticket.leads =
        ticket.passed
            || (slowUsers >= SLOW_FEW
                && ticket.user.running == 0
                && askedBy(ticket.user, ticket.expectedNanos) <= mostAskedByQuiet);
    passed += ticket.passed ? 1 : 0;
    costly += ticket.holdsCostlyPlace() ? 1 : 0;
    started.add(ticket);
    ticket.running = true;
    ticket.startedNanos = now;
    ticket.user.running++;
    running++;
    news.add(() -> ticket.turn.complete(true));
  }

  private void remove(Ticket ticket) {
    ticket.bytes.close();
    if (ticket.running) {
      started.remove(ticket);
      ticket.running = false;
      ticket.user.running--;
      running--;
      passed -= ticket.passed ? 1 : 0;
      costly -= ticket.holdsCostlyPlace() ? 1 : 0;
      pressure.departed();
    } else {
      leaveLine(ticket);
    }
  }

  private void leaveLine(Ticket ticket) {
    if (ticket.user.waiting.remove(ticket)) {
      waiting--;
    }
    if (ticket.user.waiting.isEmpty()) {
      inLine.remove(ticket.user);
    }
  }

  static SpinecutException full(String what) {
    return new SpinecutException(
        SpinecutException.Kind.OVERLOADED,
        "TOO_MANY_QUERIES",
        "this coordinator has too many " + what + "; try again later");
  }
}
