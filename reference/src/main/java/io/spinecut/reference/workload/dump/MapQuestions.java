package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.StreetMap;

/** M1 to M6, on a street map. */
final class MapQuestions extends Questions<StreetMap.Feature> {
  private static final int FIRST_USER = 20;

  /** Latitudes are asked about to four places. */
  private static final int LATITUDE_STEP = 1_000;

  private final Thresholds westByLatitude = tally(new Thresholds(305_000));
  private final Samples users = tally(new Samples(""));
  private final Cells roadNodesByUser = tally(Cells.sums(VARIANTS));
  private final Thresholds byLength = tally(new Thresholds(10));
  private final Thresholds keysByUser = tally(new Thresholds(1_000, StreetMap.KEYS, Cells::sums));
  private final WordCounts words = tally(new WordCounts());

  @Override
  void define() {
    form(
        1,
        v -> with("count(//node[@lat > ? and @lon < -98.5])", text(westByLatitude.base() + v, 4)),
        v -> westByLatitude.above(0, v));
    form(2, "string(//node[@id = ?]/@user)", users);
    form(3, "count(//way[@uid = ?][tag/@k = 'highway']//nd)", FIRST_USER, roadNodesByUser::get);
    form(4, "count(//way[count(nd) > ?])", byLength);
    form(
        5,
        topGroups("/osm/*[@uid > ?]/tag", "$n/@k"),
        keysByUser.base(),
        v -> topRows(keysByUser, v, StreetMap::key));
    form(6, "count(//tag[@k = 'name'][contains(@v, '?')])", words);
  }

  @Override
  void add(StreetMap.Feature feature) {
    if (feature.references() == 0) {
      users.offer(feature.id(), () -> "mapper" + feature.user());
      if (feature.longitude() < -985_000_000) {
        westByLatitude.count(Math.ceilDiv(feature.latitude(), LATITUDE_STEP));
      }
    }
    byLength.count(feature.references());
    for (StreetMap.Tag tag : feature.tags()) {
      keysByUser.add(tag.key(), feature.user(), 1);
      if (tag.key() == 0) {
        roadNodesByUser.add(feature.user() - FIRST_USER, feature.references());
      } else if (tag.key() == StreetMap.NAME) {
        words.add(tag.value());
      }
    }
  }
}
