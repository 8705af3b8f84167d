package io.spinecut.query.fold;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Generates the kernel for a form of fold, with every loop over totals and cells unrolled, zeros
 * and ones left out, and the spine's matrix in local variables.
 */
final class FoldKernels {
  private record Key(FoldKernel.Form form, int spineColumns, boolean onlyLeaves) {}

  private static final LoadingCache<Key, FoldKernel> KERNELS =
      Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build(FoldKernels::define);

  // The slots of FoldKernel.run's parameters.
  private static final int DEPTHS = 1;
  private static final int FROM = 2;
  private static final int ROW = 3;
  private static final int SPINE_DEPTH = 4;
  private static final int CELLS = 5;
  private static final int KINDS = 6;
  private static final int STACK = 7;
  private static final int TOTALS = 8;
  private static final int SPINE = 9;

  private final FoldKernel.Form form;
  private final int spineColumns;
  private final int firstColumn;
  private final boolean summarizing;
  private final boolean onlyLeaves;
  private final CodeBuilder code;
  private final int totals;
  private final int width;

  // Slots of local variables, by cell or by total.
  private final int[] columns;

  private final int[] spine;
  private final int[] masks;
  private final int[] outputs;
  private final int[] seen;
  private final int[] lane;

  private final int depth;
  private final int level;

  /** Of the kind of row whose code is being generated. */
  private List<Integer> sources = List.of();

  private FoldKernels(Key key, CodeBuilder code) {
    this.form = key.form;
    this.spineColumns = key.spineColumns;
    this.firstColumn = form.isHomogeneous() ? 1 : 0;
    this.summarizing = spineColumns > 0;
    this.onlyLeaves = key.onlyLeaves;
    this.code = code;
    this.totals = form.matrices().totals();
    this.width = totals + 1;
    columns = locals(TypeKind.REFERENCE, totals * width);

    spine = locals(TypeKind.LONG, totals * width);
    masks = locals(TypeKind.REFERENCE, form.kinds().size() - 1);
    outputs = locals(TypeKind.REFERENCE, totals);
    seen = locals(TypeKind.LONG, totals);
    lane = locals(TypeKind.LONG, totals);

    depth = code.allocateLocal(TypeKind.INT);
    level = code.allocateLocal(TypeKind.INT);
  }

  /**
   * A kernel that summarizes, carrying the first so many columns up the spine, or with 0 applies.
   *
   * @param onlyLeaves whether every row off the spine is a leaf. Those then take nothing from the
   *     stack, so that no row waits for the last one's stores
   */
  static FoldKernel get(FoldKernel.Form form, int spineColumns, boolean onlyLeaves) {
    return KERNELS.get(new Key(form, spineColumns, onlyLeaves));
  }

  private static FoldKernel define(Key key) throws ReflectiveOperationException {
    var run = FoldKernel.class.getMethods()[0];
    MethodType type = MethodType.methodType(int.class, run.getParameterTypes());
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(FoldKernel.class.getName() + "Generated"),
                builder ->
                    builder
                        .withInterfaceSymbols(ClassDesc.of(FoldKernel.class.getName()))
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            run.getName(),
                            type.describeConstable().orElseThrow(),
                            ClassFile.ACC_PUBLIC,
                            code -> new FoldKernels(key, code).method()));
    Class<?> generated = MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
    return generated.asSubclass(FoldKernel.class).getConstructor().newInstance();
  }

  private int[] locals(TypeKind kind, int count) {
    int[] slots = new int[count];
    for (int at = 0; at < count; at++) {
      slots[at] = code.allocateLocal(kind);
    }
    return slots;
  }

  private void method() {
    forEachColumn(cell ->
        code.aload(CELLS)
            .loadConstant(cell)
            .aaload()
            .checkcast((form.intCells().contains(cell) ? CD_int : CD_long).arrayType())
            .astore(columns[cell]));
    for (int kind = 0; kind < masks.length; kind++) {
      code.aload(KINDS).loadConstant(kind).aaload().astore(masks[kind]);
    }
    for (int total = 0; total < totals && !summarizing; total++) {
      code.aload(TOTALS).loadConstant(total).aaload().astore(outputs[total]);
    }
    forEachSpineCell(cell -> code.aload(SPINE).loadConstant(cell).laload().lstore(spine[cell]));
    Label done = code.newLabel();
    Label next = code.newLabel();
    code.iinc(ROW, -1);
    Label test = code.newBoundLabel();
    code.iload(ROW).iload(FROM).if_icmplt(done);
    loadRow();
    for (int kind = 0; kind <= masks.length; kind++) {
      Label other = code.newLabel();
      if (kind < masks.length) {
        code.aload(masks[kind]).iload(ROW).loadConstant(6).iushr().laload().iload(ROW).lushr();
        code.l2i().iconst_1().iand().ifeq(other);
      }
      sources = form.kinds().get(kind);
      foldRow(next);
      code.labelBinding(other);
    }
    code.labelBinding(next).iinc(ROW, -1).goto_(test).labelBinding(done);
    forEachSpineCell(cell -> code.aload(SPINE).loadConstant(cell).lload(spine[cell]).lastore());
    code.iload(SPINE_DEPTH).ireturn();
  }

  /** Takes the row's totals off the stack. */
  private void loadRow() {
    code.aload(DEPTHS).iload(ROW).caload().dup().istore(depth);
    code.loadConstant(totals).imul().istore(level);
    for (int total = totals - 1; total >= 0; total--) {
      if (onlyLeaves) {
        code.loadConstant(form.identity(total)).lstore(seen[total]);
        continue;
      }
      stackSlot(totals + total).dup2().laload().lstore(seen[total]);
      code.loadConstant(form.identity(total)).lastore();
      if (!summarizing) {
        code.aload(outputs[total]).iload(ROW).lload(seen[total]).lastore();
      }
    }
  }

  private CodeBuilder stackSlot(int offset) {
    return code.aload(STACK).iload(level).loadConstant(offset).iadd();
  }

  private void foldRow(Label next) {
    if (summarizing) {
      Label offSpine = code.newLabel();
      code.iload(depth).iload(SPINE_DEPTH).if_icmpge(offSpine);
      code.iload(depth).istore(SPINE_DEPTH);
      for (int total = totals - 1; total >= 0 && onlyLeaves; total--) {
        stackSlot(totals + total).laload().lstore(seen[total]);
      }
      climbSpine();
      code.goto_(next).labelBinding(offSpine);
    }
    for (int total = 0; total < totals; total++) {
      if (sources.subList(total * width, (total + 1) * width).stream()
          .anyMatch(it -> it != FoldKernel.Form.ZERO)) {
        stackSlot(total).dup2().laload();
        term(total, seen, true, false);
        combine(form.adds(total));
        code.lastore();
      }
    }
    code.goto_(next);
  }

  /** Column by column: puts the row's other children beside the spine, then the row on top. */
  private void climbSpine() {
    for (int column = firstColumn; column < spineColumns; column++) {
      for (int total = 0; total < totals; total++) {
        code.lload(spine[total * width + column]);
        if (column == 0 || form.matrices().products().get(total)) {
          code.lload(seen[total]);
          combine(form.adds(total));
        }
        code.lstore(lane[total]);
      }
      for (int total = 0; total < totals; total++) {
        term(total, lane, column == 0, form.isMaxPlus() && form.hasGaps());
        code.lstore(spine[total * width + column]);
      }
    }
  }

  /**
   * Pushes a term. On the spine it is clamped if minus infinity can be added to itself; elsewhere a
   * sum's terms are finite, and a maximum starts from minus infinity anyway.
   */
  private void term(int total, int[] operands, boolean withConstant, boolean clamped) {
    boolean started = clamped;
    if (clamped) {
      code.loadConstant(form.zero());
    }
    for (int column = withConstant ? 0 : 1; column < width; column++) {
      int source = sources.get(total * width + column);
      if (source != FoldKernel.Form.ZERO) {
        product(source, column == 0 ? -1 : operands[column - 1]);
        if (started) {
          combine(!form.isMaxPlus());
        }
        started = true;
      }
    }
    if (!started) {
      code.loadConstant(form.zero());
    }
  }

  /** Pushes a coefficient times the operand in a slot, or alone for a slot of -1. */
  private void product(int source, int operand) {
    if (source == FoldKernel.Form.ONE) {
      if (operand < 0) {
        code.loadConstant(form.matrices().semiring().one().longValue());
      } else {
        code.lload(operand);
      }
    } else if (operand < 0) {
      coefficient(source);
    } else if (form.isMaxPlus()) {
      coefficient(source).lload(operand).ladd();
    } else {
      coefficient(source).lload(operand).lmul();
    }
  }

  private CodeBuilder coefficient(int source) {
    code.aload(columns[source]).iload(ROW);
    return form.intCells().contains(source) ? code.iaload().i2l() : code.laload();
  }

  private void combine(boolean add) {
    if (add) {
      code.ladd();
    } else {
      code.invokestatic(
          ClassDesc.of("java.lang.Math"), "max", MethodTypeDesc.of(CD_long, CD_long, CD_long));
    }
  }

  private void forEachColumn(IntConsumer action) {
    for (int cell = 0; cell < columns.length; cell++) {
      int source = cell;
      if (form.kinds().stream().anyMatch(kind -> kind.contains(source))) {
        action.accept(cell);
      }
    }
  }

  private void forEachSpineCell(IntConsumer action) {
    for (int cell = 0; cell < spine.length; cell++) {
      if (cell % width >= firstColumn && cell % width < spineColumns) {
        action.accept(cell);
      }
    }
  }
}
