package io.spinecut.cli.launch;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.SpinecutClient;
import io.spinecut.cluster.node.Node;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs a small cluster inside one JVM, so that the JVM can list the classes that nodes load. */
final class NodeTraining {
  private NodeTraining() {}

  /** The one argument is an empty folder. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    int status = 1;
    try {
      train(new LocalCluster(Path.of(arguments[0]), ClusterPlan.ofWorkers(3).withoutWarmup()));
      status = 0;
    } catch (RuntimeException e) {
      e.printStackTrace(System.err);
    } finally {
      System.exit(status);
    }
  }

  private static void train(LocalCluster cluster) throws IOException, InterruptedException {
    cluster.define();
    cluster.writeClusterFile();
    cluster.group().nodes().forEach(node -> Node.start(node.config()));
    cluster.awaitReady(List.of());
    SpinecutClient client = cluster.client();
    var document = new SyntheticDocument(Shape.VERSIONS, Notation.XML, 1_000, 0, 1);
    Specimen specimen = new Specimen("training", document);
    specimen.ingest(client);
    for (QueryClass queryClass : List.of(QueryClass.Q3, QueryClass.Q5, QueryClass.GROUP)) {
      specimen.ask(client, specimen.workload().query(queryClass, 0));
    }
  }
}
