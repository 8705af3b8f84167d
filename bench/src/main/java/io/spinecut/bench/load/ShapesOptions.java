package io.spinecut.bench.load;

import io.spinecut.bench.engine.ClassOptions;
import io.spinecut.bench.engine.RunsOption;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the comparison of shapes measures. */
final class ShapesOptions {
  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of each document. Default: 100MB a core, at most 1GB.")
  @Nullable Long bytes;

  @Option(
      names = "--items",
      paramLabel = "N",
      description = "Elements in each document, in place of --size.")
  @Nullable Long items;

  @Mixin DepthOption depth = new DepthOption();

  @Option(
      names = "--shapes",
      paramLabel = "SHAPE",
      split = ",",
      description = "Default: balanced,random,chain,caterpillar,left-comb,right-comb,versions.")
  List<Shape> shapes =
      List.of(
          Shape.BALANCED,
          Shape.RANDOM,
          Shape.CHAIN,
          Shape.CATERPILLAR,
          Shape.LEFT_COMB,
          Shape.RIGHT_COMB,
          Shape.VERSIONS);

  @Option(names = "--formats", paramLabel = "FORMAT", split = ",", description = "Default: xml.")
  List<Notation> notations = List.of(Notation.XML);

  @Mixin ClassOptions classes = new ClassOptions();

  @Mixin RunsOption runs = new RunsOption(7);

  @Option(names = "--warmups", paramLabel = "N", description = "Untimed ones before. Default: 3.")
  int warmups = 3;

  @Option(names = "--trace", paramLabel = "FILE", description = Trace.DESCRIPTION)
  @Nullable Path traceFile;

  void run(Testbed testbed, Terminal terminal) throws IOException, InterruptedException {
    if (warmups < 0) {
      throw new UsageException("--warmups is at least 0");
    }
    List<Specimen> specimens = testbed.store(documents(testbed));
    if (testbed.ingestOnly()) {
      return;
    }
    Trace trace = new Trace(traceFile);
    var comparison = new ShapeComparison(testbed, warmups, trace);
    for (QueryClass queryClass : classes.chosen()) {
      comparison.measure(specimens, queryClass, runs.count());
    }
    comparison.report(terminal);
  }

  private List<SyntheticDocument> documents(Testbed testbed) {
    long size = bytes != null ? bytes : testbed.defaultBytes();
    List<SyntheticDocument> documents = new ArrayList<>();
    for (Notation notation : notations) {
      for (Shape shape : shapes) {
        long levels = depth.of(shape);
        if (shape.supports(notation)) {
          documents.add(
              items != null
                  ? new SyntheticDocument(shape, notation, items, levels, testbed.seed())
                  : SyntheticDocument.ofSize(shape, notation, size, levels, testbed.seed()));
        }
      }
    }
    return documents;
  }
}
