package io.spinecut.checker;

import io.spinecut.checker.verify.Verdict;
import io.spinecut.checker.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Check recorded histories again, and total them.")
final class VerifyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HISTORY", arity = "1..*")
  List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    return report(files);
  }

  static int report(List<Path> files) throws IOException {
    Verdict verdict = Verifier.verify(files);
    System.out.println(verdict);
    return verdict.broken().isEmpty() ? 0 : 1;
  }
}
