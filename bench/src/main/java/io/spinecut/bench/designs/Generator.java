package io.spinecut.bench.designs;

import static java.util.Objects.requireNonNull;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.invoke.MethodHandles;
import java.util.Map;

/**
 * Makes a new class for each query, from a template whose fields become the query's constants. A
 * generator for the whole language would take longer, and would hardly write better loops.
 */
final class Generator {
  private final Class<? extends FusedQuery> template;
  private final ClassModel model;

  Generator(QueryClass queryClass) throws IOException {
    template =
        switch (queryClass) {
          case Q1 -> FusedChildren.class;
          case Q3 -> FusedHeaviestPath.class;
          case Q5 -> FusedBalance.class;
          default -> throw new IllegalArgumentException("there is no template for " + queryClass);
        };
    try (InputStream bytes = template.getResourceAsStream(template.getSimpleName() + ".class")) {
      model = ClassFile.of().parse(requireNonNull(bytes).readAllBytes());
    }
  }

  /** Code that the JVM has never seen. */
  FusedQuery generate(CheckedQuery query) {
    Constants constants = Constants.of(query);
    Map<String, ConstantDesc> values =
        Map.of(
            "parent",
            constants.parent(),
            "child",
            constants.child(),
            "threshold",
            constants.threshold());
    CodeTransform inline =
        (code, element) -> {
          if (element instanceof FieldInstruction field && field.opcode() == Opcode.GETFIELD) {
            code.pop().loadConstant(requireNonNull(values.get(field.name().stringValue())));
          } else {
            code.with(element);
          }
        };
    byte[] bytes =
        ClassFile.of().transformClass(model, ClassTransform.transformingMethodBodies(inline));
    try {
      return create(MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass(), constants);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** What a cache of generated classes would give, if constants weren't part of its key. */
  FusedQuery reuse(CheckedQuery query) {
    return create(template, Constants.of(query));
  }

  private static FusedQuery create(Class<?> type, Constants constants) {
    try {
      return (FusedQuery) type.getDeclaredConstructor(Constants.class).newInstance(constants);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
