package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.SplitMix;
import io.spinecut.synthetic.TextBuffer;
import java.util.ArrayList;
import java.util.List;

/** XML: a street map's nodes and then its ways, with nearly everything in attributes. */
public final class StreetMap extends Model<StreetMap.Feature> {
  public static final int KEYS = 400;
  public static final int USERS = 30_000;

  /** The key whose value is prose. */
  public static final int NAME = 1;

  /** Degrees are in units of ten to the minus this. */
  public static final int PLACES = 7;

  private static final List<String> COMMON_KEYS =
      List.of("highway", "name", "building", "source", "surface", "oneway", "amenity", "landuse");
  private static final long FIRST_ID = 4_100_000_000L;

  /** A way if it has references to nodes, and otherwise a node. */
  public record Feature(
      long id,
      int version,
      long time,
      int user,
      int latitude,
      int longitude,
      int references,
      List<Tag> tags) {}

  /**
   * @param value a word, unless the key is {@link #NAME}
   */
  public record Tag(int key, Prose value) {}

  public StreetMap() {
    super(
        Frame.list(
            Notation.XML,
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<osm version=\"0.6\">\n",
            "",
            "</osm>\n"));
  }

  public static String key(int key) {
    return key < COMMON_KEYS.size()
        ? COMMON_KEYS.get(key)
        : "addr:" + Vocabulary.WORDS.get(500 + key);
  }

  @Override
  Feature draw(Dice dice, long item, int room, double progress) {
    boolean way = progress >= 0.85;
    List<Tag> tags = new ArrayList<>();
    int key = dice.skewed(4, 2);
    for (int left = way || dice.chance(0.1) ? 1 + dice.below(5) : 0;
        left > 0 && key < KEYS;
        left--) {
      tags.add(
          new Tag(
              key, key == NAME ? dice.prose(2, 4) : new Prose(64L * key + dice.skewed(40, 3), 1)));
      key += 1 + dice.skewed(KEYS / 2, 8);
    }
    // Neighbours in the file were mostly drawn in one sitting, by one user in one place.
    Dice sitting = dice.chance(0.8) ? dice.sharedBy(item / 32) : dice;
    return new Feature(
        FIRST_ID + 3 * item + dice.below(3),
        dice.heavyTail(1, 90),
        1_200_000_000L + sitting.below(500_000_000) + dice.below(20),
        sitting.skewed(USERS, 3),
        290_000_000 + sitting.below(20_000_000) + dice.below(20_000),
        -990_000_000 + sitting.below(20_000_000) + dice.below(20_000),
        way ? dice.heavyTail(2, 2_000) : 0,
        tags);
  }

  @Override
  void write(Feature feature, TextBuffer out) {
    boolean way = feature.references() > 0;
    out.ascii(way ? " <way id=\"" : " <node id=\"").natural(feature.id());
    out.ascii("\" visible=\"true\" version=\"").natural(feature.version());
    out.ascii("\" changeset=\"").natural((feature.time() - 1_200_000_000L) / 20);
    out.ascii("\" timestamp=\"").dateTime(feature.time());
    out.ascii("Z\" user=\"mapper")
        .natural(feature.user())
        .ascii("\" uid=\"")
        .natural(feature.user());
    if (!way) {
      out.ascii("\" lat=\"").fixed(feature.latitude(), PLACES);
      out.ascii("\" lon=\"").fixed(feature.longitude(), PLACES);
      if (feature.tags().isEmpty()) {
        out.ascii("\"/>\n");
        return;
      }
    }
    out.ascii("\">\n");
    long firstNode =
        FIRST_ID + Math.floorMod(SplitMix.at(feature.id(), 1), feature.id() - FIRST_ID + 1);
    for (long index = 0; index < feature.references(); index++) {
      out.reserve().ascii("  <nd ref=\"").natural(firstNode + 3 * index).ascii("\"/>\n");
    }
    for (Tag tag : feature.tags()) {
      out.ascii("  <tag k=\"").ascii(key(tag.key())).ascii("\" v=\"");
      tag.value().write(Prose.Style.XML_ATTRIBUTE, out).ascii("\"/>\n");
    }
    out.ascii(way ? " </way>\n" : " </node>\n");
  }
}
