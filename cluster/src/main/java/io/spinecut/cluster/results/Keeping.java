package io.spinecut.cluster.results;

import io.spinecut.cluster.results.proto.GetRequest;
import io.spinecut.cluster.results.proto.MergeRequest;
import io.spinecut.cluster.results.proto.PutRequest;

/** What one worker does for results. Calls block and may be repeated, as results.proto has them. */
interface Keeping {
  void put(PutRequest request);

  byte[] get(GetRequest request);

  byte[] merge(MergeRequest request);
}
