package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Companies and their parents, after GLEIF's file of legal entity identifiers. */
record LegalEntities(long size) implements Dump<LegalEntities.Entity> {
  record Address(String line, String city, String country) {}

  record Entity(
      String lei,
      String name,
      Address legal,
      Address headquarters,
      long parent,
      Time registered,
      Time renewal,
      String status) {
    boolean lapsed() {
      return status.equals("LAPSED");
    }
  }

  @Override
  public String name() {
    return "legal-entities";
  }

  @Override
  public String root() {
    return "LEIRecords";
  }

  @Override
  public Entity record(long index, Dice dice) {
    Address legal = address(dice);
    Time registered = dice.time(2012, 2024).atHomeOf(dice.below(40));
    return new Entity(
        lei(index),
        Words.name(dice.below(80_000_000))
            + " "
            + Words.capital(Words.any(dice))
            + " "
            + dice.pick("Ltd", "GmbH", "LLC", "S.A.", "Fund", "& Co. KG"),
        legal,
        dice.percent(80) ? legal : address(dice),
        dice.percent(25) ? dice.below(1 + size / 4000) : -1,
        registered,
        registered.plus(365L * Time.DAY * dice.between(1, 6)),
        dice.pick("ISSUED", "LAPSED", "RETIRED", "MERGED"));
  }

  private static String lei(long index) {
    return "5493L" + Long.toString(Dice.id(index), 36).toUpperCase(Locale.ROOT);
  }

  private static Address address(Dice dice) {
    Dice place = new Dice(6, dice.zipf(200_000_000) + dice.below(300));
    int city = place.zipf(90_000);
    return new Address(
        place.between(1, 400) + " " + Words.name(place.below(500_000)) + " Street",
        Words.name(city),
        new Dice(7, city).pick("US", "GB", "DE", "IN", "IT", "NL", "LU", "KY"));
  }

  @Override
  public String text(Entity e) {
    Xml xml =
        new Xml()
            .open("LEIRecord")
            .leaf("LEI", e.lei)
            .open("Entity")
            .leaf("LegalName", e.name, "xml:lang", "en");
    write(xml.open("LegalAddress"), e.legal);
    write(xml.open("HeadquartersAddress"), e.headquarters);
    return xml.leaf("ParentLEI", e.parent < 0 ? null : lei(e.parent))
        .close()
        .open("Registration")
        .leaf("InitialRegistrationDate", e.registered)
        .leaf("RegistrationStatus", e.status)
        .leaf("NextRenewalDate", e.renewal)
        .close()
        .close()
        .toString();
  }

  private static void write(Xml xml, Address address) {
    xml.leaf("FirstAddressLine", address.line)
        .leaf("City", address.city)
        .leaf("Country", address.country)
        .close();
  }

  @Override
  public List<Question> questions(Document<Entity> all, Dice dice) {
    Entity wanted = all.any(dice);
    String country = wanted.legal.country;
    String word = Words.capital(Words.topic(dice));
    Time due = dice.time(2020, 2024).midnight();
    return List.of(
        table(
            "look-up",
            """
            for $r in //LEIRecord[LEI = '%s'] return [$r/Entity/LegalName, $r//RegistrationStatus]\
            """
                .formatted(wanted.lei),
            () -> Stream.of(row(wanted.name, wanted.status))),
        scalar(
            "name-search",
            "count(//LegalName[contains(., '%s')])".formatted(word),
            () -> all.where(e -> e.name.contains(word)).count()),
        table(
            "lapsed-by-country",
            """
            for $r in //LEIRecord group by $c := $r/Entity/LegalAddress/Country
            return [$c, count($r[Registration/RegistrationStatus = 'LAPSED'])]\
            """,
            () -> sums(all.all(), e -> e.legal.country, e -> e.lapsed() ? 1 : 0).byKey()),
        scalar(
            "overdue",
            """
            count(//Registration[RegistrationStatus = 'ISSUED'
            and xs:dateTime(NextRenewalDate) < xs:dateTime('%s')])\
            """
                .formatted(due),
            () ->
                all.where(e -> e.status.equals("ISSUED") && e.renewal.second() < due.second())
                    .count()),
        topTen(
            "crowded-addresses",
            """
            for $a in //LegalAddress[Country = '%s']
            group by $at := concat($a/FirstAddressLine, ', ', $a/City)
            order by count($a) descending return [$at, count($a)]\
            """
                .formatted(country),
            () ->
                counts(
                        all.where(e -> e.legal.country.equals(country))
                            .map(e -> e.legal.line + ", " + e.legal.city))
                    .ranked()),
        topTen(
            "run-from-abroad",
            """
            for $e in //Entity[LegalAddress/Country != HeadquartersAddress/Country]
            group by $c := $e/HeadquartersAddress/City order by count($e) descending
            return [$c, count($e)]\
            """,
            () ->
                counts(
                        all.where(e -> !e.legal.country.equals(e.headquarters.country))
                            .map(e -> e.headquarters.city))
                    .ranked()),
        table(
            "funds-by-month",
            """
            for $r in //LEIRecord[ends-with(Entity/LegalName, ' Fund')]
            group by $m := substring($r/Registration/InitialRegistrationDate, 1, 7) order by $m
            return [$m, count($r)]\
            """,
            () ->
                counts(
                        all.where(e -> e.name.endsWith(" Fund"))
                            .map(e -> e.registered.date().substring(0, 7)))
                    .byKey()),
        scalar(
            "distinct-names",
            "count(distinct-values(//LegalName/upper-case(.)))",
            () -> distinct(all.all().map(e -> e.name.toUpperCase(Locale.ROOT)))),
        table(
            "join-where-parents-are",
            """
            for $c in //LEIRecord[Entity/LegalAddress/Country = '%s'], $p in //LEIRecord
            where $c/Entity/ParentLEI = $p/LEI group by $country := $p/Entity/LegalAddress/Country
            return [$country, count($c)]\
            """
                .formatted(country),
            () ->
                counts(
                        all.where(e -> e.parent >= 0 && e.legal.country.equals(country))
                            .flatMap(e -> all.at(e.parent))
                            .map(p -> p.legal.country))
                    .byKey()),
        scalar(
            "join-children-of-the-lapsed",
            """
            sum(for $p in //LEIRecord[Registration/RegistrationStatus = 'LAPSED']
            return count(//Entity[ParentLEI = $p/LEI]))\
            """,
            () ->
                all.where(e -> e.parent >= 0)
                    .flatMap(e -> all.at(e.parent))
                    .filter(Entity::lapsed)
                    .count()));
  }
}
