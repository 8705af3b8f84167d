package io.spinecut.bench.analysts;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.percentile;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.matched;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** TLS certificates, after Censys's export of the Certificate Transparency logs. */
record Certificates(long size) implements Dump<Certificates.Certificate> {
  private static final String[] ISSUERS = {
    "Free Trust", "Cloud CA", "Sectora", "DigiSign", "GoSecure", "Zero CA", "Globalis", "Actalia"
  };

  record Certificate(
      String fingerprint,
      List<String> names,
      Parsed parsed,
      List<Logged> ctEntries,
      boolean precert,
      @JsonInclude(NON_NULL) @Nullable Revocation revocation,
      @Nullable String replaces,
      @JsonIgnore long replaced) {
    String issuer() {
      return parsed.issuer.organization;
    }

    String domain() {
      return parsed.subject.commonName;
    }

    Time start() {
      return parsed.validity.start;
    }
  }

  record Parsed(
      long serialNumber, Name issuer, Name subject, Validity validity, Key subjectKeyInfo) {}

  record Name(String commonName, String organization, String country) {}

  record Validity(Time start, Time end, long length) {}

  record Key(String algorithm, int bits, String fingerprint) {}

  record Logged(String log, long index, Time addedAt) {}

  record Revocation(String reason, Time time) {}

  @Override
  public String name() {
    return "certificates";
  }

  @Override
  public Certificate record(long index, Dice dice) {
    long site = dice.key(50 + size / 3_000);
    String domain = domain(site);
    String issuer = (dice.percent(70) ? new Dice(2, site) : dice).pick(ISSUERS);
    Time start = dice.time(2018, 2025);
    long length = Time.DAY * Long.parseLong(dice.pick("90", "365", "397", "30", "730", "825"));
    int bits = Integer.parseInt(dice.pick("2048", "256", "4096", "384", "3072", "1024"));
    long key = dice.percent(25) ? site : dice.below(Long.MAX_VALUE);
    long replaced = dice.below(1 + size / 850);
    List<String> hosts =
        dice.list(
            dice.tail(2),
            () ->
                (dice.percent(70)
                        ? dice.pick("www", "mail", "*", "api", "shop", "vpn")
                        : Words.any(dice))
                    + "."
                    + domain);
    return new Certificate(
        Words.hex(index, 64),
        Stream.concat(Stream.of(domain), hosts.stream()).distinct().toList(),
        new Parsed(
            dice.below(1L << 52),
            new Name(issuer + " R" + dice.between(1, 12), issuer, Words.country(issuer.hashCode())),
            new Name(
                domain, dice.percent(20) ? Words.name(site) + " Ltd" : "", Words.country(site)),
            new Validity(start, start.plus(length), length),
            new Key(bits < 1024 ? "ECDSA" : "RSA", bits, Words.hex(~key, 40))),
        dice.list(
            dice.between(1, 3),
            () -> {
              int log = dice.zipf(30);
              return new Logged(
                  Words.madeUp(log) + start.written().getYear(),
                  dice.below(1L << 31),
                  start.plus(dice.tail(3_000)).atHomeOf(log));
            }),
        dice.percent(45),
        dice.maybe(
            4,
            new Revocation(
                dice.pick("superseded", "keyCompromise", "cessationOfOperation", "unspecified"),
                start.plus(dice.below(length)))),
        dice.maybe(40, Words.hex(replaced, 64)),
        replaced);
  }

  private static String domain(long site) {
    return Words.madeUp(site) + new Dice(3, site).pick(".example", ".test", ".invalid");
  }

  @Override
  public String text(Certificate certificate) {
    return Json.SNAKE.write(certificate);
  }

  @Override
  public List<Question> questions(Document<Certificate> certificates, Dice dice) {
    Certificate wanted = certificates.any(dice);
    String domain = certificates.any(dice).domain();
    String word = Words.topic(dice);
    String issuer = dice.pick(ISSUERS);
    Time from = dice.time(2020, 2024).midnight();
    Time until = from.plus(30L * Time.DAY);
    return List.of(
        table(
            "of-a-domain",
            """
            for $c in /json/_[names/_ = '%s'] order by $c/parsed/validity/start descending
            return [$c/fingerprint, $c/parsed/issuer/organization, $c/parsed/validity/start]\
            """
                .formatted(domain),
            () ->
                first(
                        certificates.where(c -> c.names.contains(domain)),
                        comparingLong(c -> -c.start().second()))
                    .map(c -> row(c.fingerprint, c.issuer(), c.start()))),
        table(
            "look-up",
            """
            for $c in /json/_[fingerprint = '%s']
            return [$c/parsed/subject/common_name, $c/parsed/validity/end, count($c/names/_)]\
            """
                .formatted(wanted.fingerprint),
            () -> Stream.of(row(wanted.domain(), wanted.parsed.validity.end, wanted.names.size()))),
        table(
            "valid-by-issuer",
            """
            for $c in /json/_[precert = false()][not(revocation)]
            where $c/parsed/validity/start < '%1$s' and $c/parsed/validity/end >= '%1$s'
            group by $ca := $c/parsed/issuer/organization
            order by count($c) descending return [$ca, count($c)]\
            """
                .formatted(from.date()),
            () ->
                counts(
                        certificates
                            .where(c ->
                                !c.precert
                                    && c.revocation == null
                                    && c.start().second() < from.second()
                                    && c.parsed.validity.end.second() >= from.second())
                            .map(Certificate::issuer))
                    .ranked()),
        scalar(
            "look-alike-names",
            "count(/json/_[some $n in names/_ satisfies contains($n, '%s')])".formatted(word),
            () ->
                certificates.where(c -> c.names.stream().anyMatch(n -> n.contains(word))).count()),
        table(
            "weak-keys-a-month",
            """
            for $p in /json/_/parsed[subject_key_info[algorithm = 'RSA' and bits < 2048]]
            group by $m := substring($p/validity/start, 1, 7) order by $m return [$m, count($p)]\
            """,
            () ->
                counts(
                        certificates
                            .where(c ->
                                c.parsed.subjectKeyInfo.algorithm.equals("RSA")
                                    && c.parsed.subjectKeyInfo.bits < 2048)
                            .map(c -> c.start().date().substring(0, 7)))
                    .byKey()),
        topTen(
            "busiest-domains",
            """
            for $p in /json/_/parsed[validity/start >= '%s'] group by $d := $p/subject/common_name
            order by count($p) descending return [$d, count($p)]\
            """
                .formatted(from.date()),
            () ->
                counts(
                        certificates
                            .where(c -> c.start().second() >= from.second())
                            .map(Certificate::domain))
                    .ranked()),
        table(
            "customers-of-a-month",
            """
            for $p in /json/_/parsed[validity/start >= '%s' and validity/start < '%s']
            group by $ca := $p/issuer/organization
            return [$ca, count(distinct-values($p/subject/common_name))]\
            """
                .formatted(from.date(), until.date()),
            () ->
                distinctCounts(
                        certificates.where(c -> c.start().within(from, until)),
                        Certificate::issuer,
                        Certificate::domain)
                    .byKey()),
        scalar(
            "logging-delay",
            """
            quantile(for $c in /json/_[parsed/issuer/organization = '%s'], $e in $c/ct_entries/_
            return to-unix-time($e/added_at) - to-unix-time($c/parsed/validity/start), 0.99)\
            """
                .formatted(issuer),
            () ->
                percentile(
                    certificates
                        .where(c -> c.issuer().equals(issuer))
                        .flatMapToLong(c ->
                            c.ctEntries.stream()
                                .mapToLong(e -> e.addedAt.second() - c.start().second())),
                    99)),
        scalar(
            "join-compromised-keys",
            """
            let $leaked := /json/_[revocation/reason = 'keyCompromise']/parsed/subject_key_info/fingerprint
            return count(/json/_[not(revocation)][parsed/subject_key_info/fingerprint = $leaked])\
            """,
            () ->
                matched(
                        certificates.all(),
                        c -> c.parsed.subjectKeyInfo.fingerprint,
                        c -> c.revocation == null,
                        c -> c.revocation != null && c.revocation.reason.equals("keyCompromise"))
                    .numbers()
                    .sum()),
        table(
            "join-former-issuers",
            """
            for $new in /json/_[parsed/issuer/organization = '%s'], $old in /json/_
            where $old/fingerprint = $new/replaces group by $ca := $old/parsed/issuer/organization
            order by count($new) descending return [$ca, count($new)]\
            """
                .formatted(issuer),
            () ->
                counts(
                        certificates
                            .where(c -> c.replaces != null && c.issuer().equals(issuer))
                            .flatMap(c -> certificates.at(c.replaced))
                            .map(Certificate::issuer))
                    .ranked()));
  }
}
