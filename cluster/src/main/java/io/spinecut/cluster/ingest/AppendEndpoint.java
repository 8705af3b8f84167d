package io.spinecut.cluster.ingest;

import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.ingest.proto.AppendedVersion;
import io.spinecut.cluster.ingest.proto.AppendsGrpc;
import io.spinecut.cluster.ingest.proto.SmallAppend;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Takes the appends that {@link AppendHomes} send. It refuses them until its node coordinates. */
public final class AppendEndpoint extends AppendsGrpc.AppendsImplBase {
  private volatile @Nullable Uploads uploads;

  public void serve(Uploads started) {
    uploads = started;
  }

  @Override
  public void append(SmallAppend request, StreamObserver<AppendedVersion> reply) {
    Replies.unary(reply, () -> commit(request));
  }

  private AppendedVersion commit(SmallAppend request) throws IOException {
    Uploads home = uploads;
    if (home == null) {
      throw SpinecutException.unavailable("NOT_READY", "this node coordinates no appends");
    }
    var appended = AppendedVersion.newBuilder();
    if (!request.getUpload().isEmpty()) {
      appended.setVersion(home.batches().receive(WaitingAppend.of(request)).toByteString());
    }
    return appended.build();
  }
}
