package io.spinecut.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Several versions side by side, as one forest. So joins, unions, groups and order work across them
 * as they do within one. Pieces and chunks are numbered through, one version after another.
 */
public final class DocumentSet implements Layout {
  private final List<Layout> members;
  private final Profile profile;
  private final int[] firstPieces;
  private final int[] firstChunks;
  private final int[] documentOfPiece;
  private final Skeleton skeleton;
  private final Rim rim;
  private final Crown crown;

  /** There is a layout for each entry of the list. */
  public DocumentSet(DocumentList list, List<? extends Layout> layouts) {
    members = List.copyOf(layouts);
    firstPieces = new int[members.size() + 1];
    firstChunks = new int[members.size() + 1];
    for (int at = 0; at < members.size(); at++) {
      firstPieces[at + 1] = firstPieces[at] + members.get(at).skeleton().size();
      firstChunks[at + 1] = firstChunks[at] + members.get(at).chunkCount();
    }
    documentOfPiece = new int[firstPieces[members.size()]];
    int[] parents = new int[documentOfPiece.length];
    Extent[] extents = new Extent[parents.length];
    for (int at = 0; at < members.size(); at++) {
      Skeleton own = members.get(at).skeleton();
      for (int part = 0, first = firstPieces[at]; part < own.size(); part++) {
        documentOfPiece[first + part] = at;
        parents[first + part] = own.parent(part) < 0 ? -1 : first + own.parent(part);
        extents[first + part] = own.extent(part);
      }
    }
    skeleton = new Skeleton(parents, extents, -1);
    rim = members.stream().map(Layout::rim).reduce(Rim.NONE, Rim::or);
    crown = Crown.sideBySide(members.stream().map(Layout::crown).toList());
    List<Member> profiles =
        IntStream.range(0, members.size()).mapToObj(at -> Member.of(at, members.get(at))).toList();
    profile = new Either(list, profiles, profiles);
  }

  public List<Layout> members() {
    return members;
  }

  /** A member's pieces run from its first up to the next one's first. */
  public int firstPiece(int document) {
    return firstPieces[document];
  }

  /** The same for its chunks. */
  public int firstChunk(int document) {
    return firstChunks[document];
  }

  public int documentOf(int piece) {
    return documentOfPiece[piece];
  }

  @Override
  public Skeleton skeleton() {
    return skeleton;
  }

  @Override
  public int chunkCount() {
    return firstChunks[members.size()];
  }

  @Override
  public int chunkOf(int piece) {
    int at = documentOfPiece[piece];
    return firstChunks[at] + members.get(at).chunkOf(piece - firstPieces[at]);
  }

  @Override
  public int slotOf(int piece) {
    int at = documentOfPiece[piece];
    return members.get(at).slotOf(piece - firstPieces[at]);
  }

  @Override
  public Profile profile() {
    return profile;
  }

  @Override
  public long depth() {
    return members.stream().mapToLong(Layout::depth).max().orElseThrow();
  }

  @Override
  public Rim rim() {
    return rim;
  }

  @Override
  public Crown crown() {
    return crown;
  }

  private record Member(int index, Profile profile, long nodes) {
    static Member of(int index, Layout layout) {
      Skeleton parts = layout.skeleton();
      return new Member(
          index,
          layout.profile(),
          IntStream.range(0, parts.size())
              .mapToObj(parts::extent)
              .mapToLong(it -> it.before() + it.after())
              .sum());
    }
  }

  /** What may be in any of some members. */
  private record Either(DocumentList documents, List<Member> all, List<Member> some)
      implements Profile {
    @Override
    public Profile within(BitSet chosen) {
      return new Either(documents, all, chosen.stream().mapToObj(all::get).toList());
    }

    @Override
    public int magnitude() {
      return Long.SIZE - Long.numberOfLeadingZeros(some.stream().mapToLong(Member::nodes).sum());
    }

    @Override
    public boolean mayOccur(LabelTest test) {
      return some.stream().anyMatch(it -> it.profile.mayOccur(test));
    }

    @Override
    public boolean mayHaveChildRows(LabelTest test) {
      return some.stream().anyMatch(it -> it.profile.mayHaveChildRows(test));
    }

    @Override
    public boolean mayBeNonNumeric(LabelTest test) {
      return some.stream().anyMatch(it -> it.profile.mayBeNonNumeric(test));
    }

    @Override
    public boolean mayHaveType(LabelTest test, JsonType type) {
      return some.stream().anyMatch(it -> it.profile.mayHaveType(test, type));
    }

    @Override
    public UnquotedStrings unquoted(LabelTest test) {
      Map<List<String>, List<Integer>> byNames = new LinkedHashMap<>();
      for (Member member : some) {
        List<String> names =
            member.profile.unquoted(test).groups().stream()
                .flatMap(it -> it.names().stream())
                .toList();
        if (member.profile.mayOccur(test)) {
          byNames.computeIfAbsent(names, _ -> new ArrayList<>()).add(member.index);
        }
      }
      return new UnquotedStrings(
          byNames.entrySet().stream()
              .map(it -> new UnquotedStrings.Group(it.getValue(), it.getKey()))
              .toList());
    }

    @Override
    public int places(LabelTest test) {
      return some.stream().mapToInt(it -> it.profile.places(test)).max().orElse(0);
    }

    @Override
    public StringForms stringForms(LabelTest test) {
      return some.stream()
          .map(it -> it.profile.stringForms(test))
          .reduce(StringForms::or)
          .orElse(StringForms.ANY);
    }
  }
}
