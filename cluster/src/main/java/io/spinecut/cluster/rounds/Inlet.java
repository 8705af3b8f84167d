package io.spinecut.cluster.rounds;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.proto.Input;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Rows;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Blocks;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;

/** One input of a task, fetched and still packed. */
public record Inlet(List<Block> blocks) {
  /** Describes stored blocks to the task that is to read them. */
  public static Input describe(List<Block> stored, Shelf shelf) {
    return Input.newBuilder()
        .setShelf(ByteString.copyFrom(shelf.ownAddress()))
        .setRun(ByteString.copyFrom(Wire.encode(new Run(stored)::write)))
        .setBytes(stored.stream().mapToLong(Block::size).sum())
        .build();
  }

  public static Inlet fetch(Input input, Shelf.Opener shelves) {
    Run run = Wire.decode(input.getRun().toByteArray(), Run::read);
    return new Inlet(Blocks.fetch(run, shelves.open(input.getShelf().toByteArray())));
  }

  /** Cuts blocks into one or more inputs. Each ends once it has so many bytes, or records. */
  public static List<List<Block>> cut(List<Block> blocks, long mostBytes, long mostRecords) {
    return cut(blocks, mostBytes, mostRecords, Block::size);
  }

  /** The same by another measure of bytes. */
  public static List<List<Block>> cut(
      List<Block> blocks, long mostBytes, long mostRecords, ToLongFunction<Block> size) {
    List<List<Block>> inputs = new ArrayList<>();
    int from = 0;
    long bytes = 0;
    long records = 0;
    for (int at = 0; at < blocks.size(); at++) {
      if (bytes >= mostBytes || records >= mostRecords) {
        inputs.add(blocks.subList(from, at));
        from = at;
        bytes = 0;
        records = 0;
      }
      bytes += size.applyAsLong(blocks.get(at));
      records += blocks.get(at).rows();
    }
    inputs.add(blocks.subList(from, blocks.size()));
    return inputs;
  }

  public int count() {
    return blocks.stream().mapToInt(Block::rows).sum();
  }

  /** Its records from the first, if a {@link Scatter} wrote them. */
  public RecordReader records() {
    return new RecordReader(blocks.iterator());
  }

  /** Hands over each row's cells with its index, if it is a part of a table. */
  public void forEachRow(ObjIntConsumer<Cells> reader) {
    Cells cells = new Cells();
    int index = 0;
    for (Block block : blocks) {
      for (Rows rows = Blocks.unpack(block).rows(); rows.hasNext(); ) {
        reader.accept(rows.next().cells(cells), index++);
      }
    }
  }
}
