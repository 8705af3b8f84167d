package io.spinecut.cluster.exchange;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.query.exchange.ExchangeExecutor;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.model.Superstep;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Runs one query's supersteps on the workers, its exchange's rounds among them. */
final class ExchangingExecutor implements ExchangeExecutor {
  private final Exchanger exchanger;
  private final ClusterExecutor executor;
  private final Pin pin;

  ExchangingExecutor(Exchanger exchanger, ClusterExecutor executor, Pin pin) {
    this.exchanger = exchanger;
    this.executor = executor;
    this.pin = pin;
  }

  @Override
  public void stream(Superstep superstep, Receiver receiver) {
    executor.stream(superstep, receiver);
  }

  @Override
  public void streamAvoiding(
      Set<String> holders, Superstep superstep, boolean again, Receiver receiver) {
    pin.await();
    Locations others = new Avoiding(executor.locations(), Set.copyOf(holders));
    executor.streamOn(others, superstep, again ? superstep.tasks().size() : 0, receiver);
  }

  @Override
  public void streamPartitions(Set<String> avoided, Superstep superstep, Receiver receiver) {
    pin.await();
    executor.streamOn(new Reducers(exchanger.soundWorkers(avoided)), superstep, 0, receiver);
  }

  @Override
  public ExchangeSettings settings() {
    return exchanger.settings;
  }

  @Override
  public int reducers() {
    return exchanger.workers().size();
  }

  @Override
  public UnaryOperator<String> addresses() {
    Map<String, String> addresses =
        exchanger.workers().stream().collect(Collectors.toMap(Member::getId, Member::getAddress));
    return holder -> addresses.getOrDefault(holder, "");
  }

  @Override
  public Set<String> answering(Set<String> holders, Duration patience) {
    return exchanger.answering(holders, patience);
  }

  @Override
  public void open(long exchange) {
    exchanger.open(exchange);
  }

  @Override
  public void expectRounds() {
    pin.request();
  }

  @Override
  public void release(long exchange, boolean used) {
    exchanger.release(exchange, used);
  }

  /** A version's chunks, without their copies on some workers unless those are the only ones. */
  private record Avoiding(Locations all, Set<String> avoided) implements Locations {
    @Override
    public void refresh() {
      all.refresh();
    }

    @Override
    public String upload() {
      return all.upload();
    }

    @Override
    public int checksum(int chunk) {
      return all.checksum(chunk);
    }

    @Override
    public long cost(int chunk) {
      return all.cost(chunk);
    }

    @Override
    public List<Holder> holders(int chunk) {
      List<Holder> holders = all.holders(chunk);
      List<Holder> others = holders.stream().filter(it -> !avoided.contains(it.worker())).toList();
      return others.isEmpty() ? holders : others;
    }
  }
}
