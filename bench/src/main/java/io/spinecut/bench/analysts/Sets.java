package io.spinecut.bench.analysts;

import java.util.List;

/** The workloads. A set stops being unseen once someone has profiled the engine on it. */
public final class Sets {
  public static final int COUNT = 11;
  static final int DOCUMENTS_A_SET = 3;

  private Sets() {}

  public static List<Document<?>> documents(int set, long seed, long size) {
    List<Dump<?>> dumps =
        switch (set) {
          case 1 -> List.of(new Crossref(size), new StackExchange(size), new HackerNews(size));
          case 2 -> List.of(new GitHub(size), new PubMed(size), new MailingLists(size));
          case 3 -> List.of(new Mastodon(size), new Changesets(size), new Registry(size));
          case 4 -> List.of(new Reviews(size), new Discogs(size), new Traces(size));
          case 5 -> List.of(new Contracts(size), new LegalEntities(size), new TalkPages(size));
          case 6 -> List.of(new Certificates(size), new Patents(size), new Phylogenies(size));
          case 7 -> List.of(new Ethereum(size), new Charities(size), new Commits(size));
          case 8 -> List.of(new ChessGames(size), new DrugReports(size), new Processes(size));
          case 9 -> List.of(new Filings(size), new Requests(size), new Ledger(size));
          case 10 ->
              List.of(new InsuranceClaims(size), new FootballMatches(size), new FindingAids(size));
          case 11 -> List.of(new Flights(size), new Earthquakes(size), new Rivers(size));
          default -> throw new IllegalArgumentException("no set " + set);
        };
    return dumps.stream().<Document<?>>map(dump -> new Document<>(dump, seed, size)).toList();
  }
}
