package io.spinecut.bench.peers;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A ClickHouse database in a folder, which runs in this process through chDB's C library. */
@SuppressWarnings("restricted")
final class ClickHouse implements AutoCloseable {
  private static final FunctionDescriptor TAKES = FunctionDescriptor.ofVoid(ADDRESS);
  private static final FunctionDescriptor GIVES = FunctionDescriptor.of(ADDRESS, ADDRESS);

  private final SymbolLookup library;
  private final Map<String, MethodHandle> functions = new HashMap<>();
  private final MemorySegment handle;

  ClickHouse(Path libchdb, Path folder) {
    library = SymbolLookup.libraryLookup(libchdb, Arena.global());
    call("chdb_set_signal_handlers_enabled", FunctionDescriptor.ofVoid(JAVA_INT), 0);
    MemorySegment words = Arena.global().allocate(ADDRESS, 2);
    words.setAtIndex(ADDRESS, 0, Arena.global().allocateFrom("clickhouse"));
    words.setAtIndex(ADDRESS, 1, Arena.global().allocateFrom("--path=" + folder));
    handle =
        (MemorySegment) call("chdb_connect", GIVES.insertArgumentLayouts(0, JAVA_INT), 2, words);
    var _ = rows("SET max_threads = " + Runtime.getRuntime().availableProcessors());
  }

  /** A line for each row, with tabs between its cells. */
  String rows(String sql) {
    try (Arena arena = Arena.ofConfined()) {
      Object result =
          call(
              "chdb_query",
              GIVES.appendArgumentLayouts(ADDRESS, ADDRESS),
              handle.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0),
              arena.allocateFrom(sql),
              arena.allocateFrom("TSVRaw"));
      try {
        return read(result);
      } finally {
        call("chdb_destroy_query_result", TAKES, result);
      }
    }
  }

  private String read(Object result) {
    var error = (MemorySegment) call("chdb_result_error", GIVES, result);
    if (error.address() != 0) {
      throw new IllegalStateException(error.reinterpret(Integer.MAX_VALUE).getString(0));
    }
    long length = (Long) call("chdb_result_length", GIVES.changeReturnLayout(JAVA_LONG), result);
    var text = (MemorySegment) call("chdb_result_buffer", GIVES, result);
    return new String(text.reinterpret(length).toArray(JAVA_BYTE), UTF_8).stripTrailing();
  }

  private Object call(String name, FunctionDescriptor type, Object... arguments) {
    try {
      return functions
          .computeIfAbsent(
              name, _ -> Linker.nativeLinker().downcallHandle(library.findOrThrow(name), type))
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(name, e);
    }
  }

  @Override
  public void close() {
    call("chdb_close_conn", TAKES, handle);
  }
}
