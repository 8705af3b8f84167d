package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Model;
import io.spinecut.synthetic.dump.Wiki;
import java.util.BitSet;

/** W1 to W7, on pages and revisions. */
final class WikiQuestions extends Questions<Wiki.Page> {
  private static final int FIRST_USER = 20;

  private final Cells articleEdits = tally(Cells.sums(VARIANTS));
  private final Cells mostBytes = tally(Cells.maxima(1));
  private final WordCounts words = tally(new WordCounts());
  private final Samples lastHashes = tally(new Samples(""));
  private final Thresholds majorByBytes = tally(new Thresholds(200));
  private final Thresholds namespaces = tally(new Thresholds(5, Wiki.NAMESPACES, Cells::sums));
  private final Cells addressesOnUsersPages = tally(Cells.sums(VARIANTS));

  @Override
  void define() {
    form(
        1,
        "count(//page[ns = 0]/revision[contributor/username = 'U?'])",
        FIRST_USER,
        articleEdits::get);
    form(2, "max(//page/sum(revision[not(minor)]/text/@bytes)) + ?", 0, v -> mostBytes.get(0) + v);
    form(3, "count(//revision[contains(text, '?')])", words);
    form(4, "string(//page[title = 'Page ?']/revision[last()]/sha1)", lastHashes);
    form(5, "count(//revision[text/@bytes > ?][not(minor)])", majorByBytes);
    form(
        6,
        topGroups("//page[count(revision) > ?]", "string($n/ns)"),
        namespaces.base(),
        v -> topRows(namespaces, v, Integer::toString));
    form(7, "count(//page[.//username = 'U?']//ip)", FIRST_USER, addressesOnUsersPages::get);
  }

  @Override
  void add(Wiki.Page page) {
    long majorBytes = 0;
    int addresses = 0;
    BitSet users = new BitSet(VARIANTS);
    for (Wiki.Revision revision : page.revisions()) {
      int variant = revision.user() - FIRST_USER;
      if (revision.anonymous()) {
        addresses++;
      } else if (variant >= 0 && variant < VARIANTS) {
        users.set(variant);
        articleEdits.add(variant, page.namespace() == 0 ? 1 : 0);
      }
      if (!revision.minor()) {
        int bytes = revision.text().bytes();
        majorBytes += bytes;
        majorByBytes.count(bytes);
      }
      words.add(revision.text());
    }
    for (int user = users.nextSetBit(0); user >= 0; user = users.nextSetBit(user + 1)) {
      addressesOnUsersPages.add(user, addresses);
    }
    mostBytes.add(0, majorBytes);
    lastHashes.offer(page.id(), () -> Model.sha(page.revisions().getLast().text().seed()));
    namespaces.add(page.namespace(), page.revisions().size(), 1);
  }
}
