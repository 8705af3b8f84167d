package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.matched;
import static io.spinecut.bench.analysts.Groups.medians;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Transactions with their receipts and token transfers, after the Ethereum ETL exports. */
record Ethereum(long size) implements Dump<Ethereum.Transaction> {
  private static final Time GENESIS = Time.startOf(2016);

  /** One that creates a contract has no recipient. */
  record Transaction(
      String hash,
      Block block,
      Address fromAddress,
      @Nullable Address toAddress,
      int nonce,
      BigDecimal valueEth,
      long gasPrice,
      String input,
      Time firstSeen,
      Receipt receipt) {
    long fee() {
      return gasPrice * receipt.gasUsed;
    }

    boolean failed() {
      return receipt.status == 0;
    }
  }

  record Address(long key) {
    @JsonValue
    @Override
    public String toString() {
      return "0x" + Words.hex(~key, 40);
    }
  }

  record Block(long number, Time timestamp, Address miner) {}

  record Receipt(
      int status, long gasUsed, @Nullable Address contractAddress, List<Transfer> transfers) {}

  record Transfer(Address token, Address from, Address to, long amount) {}

  @Override
  public String name() {
    return "ethereum";
  }

  @Override
  public Transaction record(long index, Dice dice) {
    long number = (dice.time(2020, 2025).second() - GENESIS.second()) / 12;
    Time mined = GENESIS.plus(12 * number);
    Address sender = account(dice);
    boolean creates = dice.percent(1);
    boolean calls = dice.percent(60);
    boolean fails = dice.percent(calls ? 6 : 0.2);
    return new Transaction(
        "0x" + Words.hex(index, 64),
        new Block(number, mined, new Address(new Dice(4, number).zipf(5_000))),
        sender,
        creates ? null : account(dice),
        dice.tail(60),
        BigDecimal.valueOf(calls && dice.percent(80) ? 0 : dice.tail(300) * (long) dice.tail(500))
            .divide(BigDecimal.valueOf(1_000_000)),
        1_000_000_000 + 1_000_000L * dice.tail(20_000) + dice.below(1_000_000),
        calls
            ? "0x"
                + Words.hex(dice.zipf(50_000), 8)
                + "0".repeat(24)
                + Words.hex(dice.below(1L << 40), 40 + 64 * dice.tail(1))
            : "0x",
        mined.plus(-dice.tail(15)).atHomeOf(dice.below(200)),
        new Receipt(
            fails ? 0 : 1,
            21_000L + (calls ? dice.tail(50_000) : 0),
            creates ? account(dice) : null,
            dice.list(
                calls && !fails ? dice.tail(1.3) : 0,
                () ->
                    new Transfer(
                        token(dice.zipf(400_000)),
                        dice.percent(60) ? sender : account(dice),
                        account(dice),
                        1 + dice.tail(2_000) * (long) dice.tail(1_000)))));
  }

  private Address account(Dice dice) {
    return new Address(dice.key(50 + size / 4_000));
  }

  private static Address token(int rank) {
    return new Address((1L << 40) + rank);
  }

  @Override
  public String text(Transaction transaction) {
    return Json.SNAKE.write(transaction);
  }

  @Override
  public List<Question> questions(Document<Transaction> chain, Dice dice) {
    Transaction wanted = chain.any(dice);
    Address account = chain.any(dice).fromAddress;
    Address token = token(dice.zipf(5));
    Time from = dice.time(2021, 2024).midnight();
    Time until = from.plus(90L * Time.DAY);
    String quarter =
        "block/timestamp >= '%s' and block/timestamp < '%s'".formatted(from.date(), until.date());
    return List.of(
        table(
            "history-of-an-account",
            """
            for $t in /json/_[from_address = '%1$s' or to_address = '%1$s']
            order by $t/block/number descending return [$t/hash, $t/block/timestamp, $t/value_eth]\
            """
                .formatted(account),
            () ->
                first(
                        chain.where(
                            t -> account.equals(t.fromAddress) || account.equals(t.toAddress)),
                        comparingLong(t -> -t.block.number))
                    .map(t -> row(t.hash, t.block.timestamp, t.valueEth))),
        table(
            "look-up",
            """
            for $t in /json/_[hash = '%s']
            return [$t/from_address, $t/receipt/status, $t/gas_price * $t/receipt/gas_used]\
            """
                .formatted(wanted.hash),
            () -> Stream.of(row(wanted.fromAddress, wanted.receipt.status, wanted.fee()))),
        table(
            "active-senders-a-day",
            """
            for $t in /json/_[%s] group by $day := substring($t/block/timestamp, 1, 10)
            order by $day return [$day, count(distinct-values($t/from_address))]\
            """
                .formatted(quarter),
            () ->
                distinctCounts(
                        between(chain, from, until),
                        t -> t.block.timestamp.date(),
                        t -> t.fromAddress.key)
                    .byKey()),
        topTen(
            "receivers-of-a-token",
            """
            for $x in /json/_/receipt/transfers/_[token = '%s'] group by $to := $x/to
            order by sum($x/amount) descending return [$to, sum($x/amount)]\
            """
                .formatted(token),
            () ->
                sums(
                        chain
                            .all()
                            .flatMap(t -> t.receipt.transfers.stream())
                            .filter(x -> x.token.equals(token)),
                        Transfer::to,
                        Transfer::amount)
                    .ranked()),
        table(
            "gas-price-by-hour",
            """
            for $t in /json/_[%s] let $gwei := $t/gas_price idiv 1000000000
            group by $h := hours-from-dateTime($t/block/timestamp) order by $h return [$h, median($gwei)]\
            """
                .formatted(quarter),
            () ->
                medians(
                        between(chain, from, until),
                        t -> t.block.timestamp.written().getHour(),
                        t -> t.gasPrice / 1_000_000_000)
                    .byKey()),
        topTen(
            "largest-payments",
            """
            for $t in /json/_[%s][receipt/status = 1]
            order by $t/value_eth descending return [$t/hash, $t/from_address, $t/value_eth]\
            """
                .formatted(quarter),
            () ->
                first(
                        between(chain, from, until).filter(t -> !t.failed()),
                        (a, b) -> b.valueEth.compareTo(a.valueEth))
                    .map(t -> row(t.hash, t.fromAddress, t.valueEth))),
        topTen(
            "contracts-by-gas",
            """
            for $t in /json/_[input != '0x'][to_address != ''] group by $to := $t/to_address
            let $gas := sum($t/receipt/gas_used) order by $gas descending return [$to, $gas]\
            """,
            () ->
                sums(
                        chain.where(t -> !t.input.equals("0x") && t.toAddress != null),
                        t -> String.valueOf(t.toAddress),
                        t -> t.receipt.gasUsed)
                    .ranked()),
        topTen(
            "failing-methods",
            """
            for $t in /json/_[receipt/status = 0][string-length(input) >= 10]
            group by $method := substring($t/input, 1, 10)
            order by count($t) descending return [$method, count($t)]\
            """,
            () ->
                counts(
                        chain
                            .where(t -> t.failed() && t.input.length() >= 10)
                            .map(t -> t.input.substring(0, 10)))
                    .ranked()),
        scalar(
            "join-returning-senders",
            """
            let $earlier := /json/_[block/timestamp < '%s']/from_address
            return count(distinct-values(/json/_[%s][from_address = $earlier]/from_address))\
            """
                .formatted(from.date(), quarter),
            () ->
                matched(
                        chain.all(),
                        t -> t.fromAddress.key,
                        t -> t.block.timestamp.within(from, until),
                        t -> t.block.timestamp.within(GENESIS, from))
                    .entries()
                    .count()),
        topTen(
            "join-busiest-new-contracts",
            """
            let $new := /json/_[%s]/receipt/contract_address[. != '']
            for $t in /json/_[to_address = $new] group by $to := $t/to_address
            order by count($t) descending return [$to, count($t)]\
            """
                .formatted(quarter),
            () ->
                matched(
                        chain.all(),
                        t ->
                            String.valueOf(
                                t.toAddress == null ? t.receipt.contractAddress : t.toAddress),
                        t -> t.toAddress != null,
                        t -> t.toAddress == null && t.block.timestamp.within(from, until))
                    .ranked()));
  }

  private static Stream<Transaction> between(Document<Transaction> chain, Time from, Time until) {
    return chain.where(t -> t.block.timestamp.within(from, until));
  }
}
