package io.spinecut.cluster.node;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.List;

/** The chunks of several versions, numbered as their {@link DocumentSet} has them. */
final class SetLocations implements Locations {
  private final DocumentSet set;
  private final List<Locations> members = new ArrayList<>();

  SetLocations(CatalogView view, List<Version> versions, DocumentSet set) {
    this.set = set;
    for (int at = 0; at < versions.size(); at++) {
      members.add(new VersionLocations(view, versions.get(at), (Manifest) set.members().get(at)));
    }
  }

  private int documentOf(int chunk) {
    int low = 0;
    for (int high = members.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (set.firstChunk(middle) <= chunk) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  @Override
  public void refresh() {
    members.forEach(Locations::refresh);
  }

  @Override
  public String upload() {
    return members.get(documentOf(set.chunkCount() / 2)).upload();
  }

  @Override
  public String segment(int chunk) {
    int at = documentOf(chunk);
    String own = members.get(at).segment(chunk - set.firstChunk(at));
    String segment = own.isEmpty() ? members.get(at).upload() : own;
    return segment.equals(upload()) ? "" : segment;
  }

  @Override
  public int fileShift(int chunk) {
    int at = documentOf(chunk);
    return members.get(at).fileShift(chunk - set.firstChunk(at)) - set.firstChunk(at);
  }

  @Override
  public int checksum(int chunk) {
    int at = documentOf(chunk);
    return members.get(at).checksum(chunk - set.firstChunk(at));
  }

  @Override
  public long cost(int chunk) {
    int at = documentOf(chunk);
    return members.get(at).cost(chunk - set.firstChunk(at));
  }

  @Override
  public long costWorthACall() {
    return VersionLocations.ROWS_WORTH_A_CALL;
  }

  @Override
  public List<Holder> holders(int chunk) {
    int at = documentOf(chunk);
    return members.get(at).holders(chunk - set.firstChunk(at));
  }
}
