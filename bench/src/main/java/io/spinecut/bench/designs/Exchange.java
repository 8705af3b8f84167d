package io.spinecut.bench.designs;

import io.spinecut.bench.designs.ContiguousChunks.Match;
import io.spinecut.bench.engine.Answers;
import io.spinecut.bench.engine.Cpu;
import io.spinecut.reference.workload.CheckedQuery;
import java.util.ArrayDeque;
import java.util.List;

/**
 * One query, by one of three ways to bring an open run and its close run together. They share the
 * columns and the loops, so that only the exchange differs. Messages are packed and unpacked, but
 * not sent.
 */
final class Exchange {
  /** Where the two runs of a match meet. */
  enum Design {
    /** In storage. */
    PAIRED,
    /** At the opens, to which the close run sends a value for each level. */
    PUBLISHED,
    /** At the coordinator, to which both runs send a value for each level. */
    MERGED
  }

  private record Enclosing(int holeDepth, long above) {}

  private final List<Match> matches;
  private final RunQuery query;
  private final RunCodec codec = new RunCodec();
  private final long[] path;
  private final long[] waiting;
  private final long[] totals;
  private final long[] atHoles;
  private final long[][] fromOpens;
  private final long[][] fromCloses;
  private long bytes;

  private Exchange(List<Match> matches, RunQuery query) {
    this.matches = matches;
    this.query = query;
    int longest = matches.stream().mapToInt(match -> match.opens().depths().length).max().orElse(0);
    path = new long[2 * longest + 2];
    waiting = new long[path.length];
    totals = new long[matches.size()];
    atHoles = new long[matches.size()];
    fromOpens = new long[matches.size()][];
    fromCloses = new long[matches.size()][];
    bytes = 2L * Long.BYTES * matches.size();
  }

  /** Throws if the answer is wrong. */
  static Cost measure(Design design, List<Match> matches, CheckedQuery checked) {
    Exchange exchange = new Exchange(matches, RunQuery.of(checked));
    double start = Cpu.millis();
    for (int match = 0; match < matches.size(); match++) {
      exchange.totals[match] = exchange.query.empty();
      if (design != Design.PAIRED) {
        exchange.sendCloses(match);
      }
    }
    for (int match = 0; match < matches.size(); match++) {
      exchange.scanOpens(match, design);
    }
    double scanned = Cpu.millis();
    for (int match = 0; design == Design.MERGED && match < matches.size(); match++) {
      exchange.mergeCentrally(match);
    }
    long answer = exchange.solve();
    Cost cost = new Cost(scanned - start, Cpu.millis() - scanned, exchange.bytes);
    Answers.check(checked, Long.toString(answer));
    return cost;
  }

  /** A run of bare closes, as in a chain, sends nothing. */
  private void sendCloses(int index) {
    Match match = matches.get(index);
    if (!match.closes().isEmpty()) {
      add(index, query.gather(match.closes(), match.depth(), match.levels(), path, waiting));
      fromCloses[index] = send(waiting, match.levels());
    }
  }

  private void scanOpens(int index, Design design) {
    Match match = matches.get(index);
    path[0] = query.unknown();
    add(index, query.scan(match.opens(), match.depth(), path));
    atHoles[index] = path[match.levels()];
    switch (design) {
      case PAIRED -> add(index, query.scan(match.closes(), match.depth(), path));
      case PUBLISHED -> joinCloses(index);
      case MERGED -> fromOpens[index] = send(path, match.levels());
    }
  }

  private void mergeCentrally(int index) {
    RunCodec.unpack(fromOpens[index], matches.get(index).levels(), path);
    joinCloses(index);
  }

  private void joinCloses(int index) {
    Match match = matches.get(index);
    if (!match.closes().isEmpty()) {
      RunCodec.unpack(fromCloses[index], match.levels(), waiting);
      add(index, query.join(path, waiting, match.levels()));
    }
  }

  private long[] send(long[] values, int levels) {
    long[] message = codec.pack(values, levels);
    bytes += (long) Long.BYTES * message.length;
    return message;
  }

  private void add(int index, long total) {
    totals[index] = query.merge(totals[index], total);
  }

  private long solve() {
    ArrayDeque<Enclosing> stack = new ArrayDeque<>(List.of(new Enclosing(0, 0)));
    long answer = query.empty();
    for (int index = 0; index < matches.size(); index++) {
      Match match = matches.get(index);
      while (stack.element().holeDepth > match.depth()) {
        stack.pop();
      }
      long above = stack.element().above;
      answer = query.merge(answer, query.resolve(above, totals[index]));
      if (match.levels() > 0) {
        stack.push(
            new Enclosing(match.depth() + match.levels(), query.descend(above, atHoles[index])));
      }
    }
    return answer;
  }
}
