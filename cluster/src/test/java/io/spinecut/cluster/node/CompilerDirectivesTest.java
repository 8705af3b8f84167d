package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.formats.Splitter;
import io.spinecut.query.Query;
import io.spinecut.tree.Chunk;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompilerDirectivesTest {
  /** Nodes inline less than usual, and a vector that crosses a call is allocated on the heap. */
  @Test
  void everyMethodThatTakesOrGivesAVectorIsAlwaysInlined() throws Exception {
    List<String> methods = new ArrayList<>();
    for (Class<?> inModule : List.of(Chunk.class, Splitter.class, Query.class)) {
      methods.addAll(methodsWithVectors(inModule));
    }
    assertThat(methods)
        .as("the launchers force inlining only in classes named *Vectors")
        .isNotEmpty()
        .allMatch(method -> method.contains("Vectors."));
  }

  @Test
  void noDirectiveOverridesTheLaunchersInlining() throws IOException {
    try (InputStream directives = Jvm.class.getResourceAsStream("compiler-directives.json")) {
      assertThat(new ObjectMapper().readTree(directives).findValues("inline")).isEmpty();
    }
  }

  private static List<String> methodsWithVectors(Class<?> inModule)
      throws IOException, URISyntaxException {
    Path module = Path.of(inModule.getProtectionDomain().getCodeSource().getLocation().toURI());
    List<String> methods = new ArrayList<>();
    try (FileSystem jar = Files.isDirectory(module) ? null : FileSystems.newFileSystem(module);
        var files = Files.walk(jar == null ? module : jar.getPath("/"))) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        ClassModel type = ClassFile.of().parse(file);
        for (MethodModel method : type.methods()) {
          String signature = method.methodType().stringValue();
          if (signature.matches(".*Ljdk/incubator/vector/(\\w+Vector|VectorMask);.*")) {
            methods.add(type.thisClass().asInternalName() + "." + method.methodName() + signature);
          }
        }
      }
    }
    return methods;
  }
}
