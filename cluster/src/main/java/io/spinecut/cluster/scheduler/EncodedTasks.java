package io.spinecut.cluster.scheduler;

import static com.google.protobuf.CodedOutputStream.computeBoolSize;
import static com.google.protobuf.CodedOutputStream.computeByteArraySize;
import static com.google.protobuf.CodedOutputStream.computeFixed32Size;
import static com.google.protobuf.CodedOutputStream.computeInt32Size;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.spinecut.cluster.scheduler.proto.Order;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskRequest.Task;
import java.io.IOException;

/**
 * Writes the tasks of a {@link TaskRequest} as bytes, with no object for each. Such bytes can be
 * kept, and any run of them is itself a request that has only tasks.
 */
final class EncodedTasks {
  private static final byte[] NO_FIELDS = {};

  private EncodedTasks() {}

  /** The fields that tell where a chunk's file is. Most chunks need none. */
  static byte[] file(Locations locations, int chunk) {
    String segment = locations.segment(chunk);
    int shift = locations.fileShift(chunk);
    return segment.isEmpty() && shift == 0
        ? NO_FIELDS
        : Task.newBuilder().setSegment(segment).setFileShift(shift).build().toByteArray();
  }

  /** It is the same for a suspect task. */
  static int size(int place, int chunk, byte[] input, byte[] file) {
    int fields = fieldBytes(place, chunk, input) + file.length;
    return computeTagSize(TaskRequest.TASKS_FIELD_NUMBER) + computeUInt32SizeNoTag(fields) + fields;
  }

  private static int fieldBytes(int place, int chunk, byte[] input) {
    return computeInt32Size(Task.SLOT_FIELD_NUMBER, place)
        + computeInt32Size(Task.CHUNK_FIELD_NUMBER, chunk)
        + computeByteArraySize(Task.INPUT_FIELD_NUMBER, input)
        + computeFixed32Size(Task.CHECKSUM_FIELD_NUMBER, 0)
        + computeBoolSize(Task.SUSPECT_FIELD_NUMBER, false);
  }

  static void write(
      int place,
      int chunk,
      byte[] input,
      byte[] file,
      int checksum,
      boolean suspect,
      CodedOutputStream out)
      throws IOException {
    out.writeTag(TaskRequest.TASKS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(fieldBytes(place, chunk, input) + file.length);
    out.writeInt32(Task.SLOT_FIELD_NUMBER, place);
    out.writeInt32(Task.CHUNK_FIELD_NUMBER, chunk);
    out.writeByteArray(Task.INPUT_FIELD_NUMBER, input);
    out.writeFixed32(Task.CHECKSUM_FIELD_NUMBER, checksum);
    out.writeBool(Task.SUSPECT_FIELD_NUMBER, suspect);
    out.writeRawBytes(file);
  }

  /**
   * The tasks go as a second value of the request's field, which its reader merges with the first.
   */
  static Order order(TaskRequest.Builder request, byte[] tasks) {
    var value =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(UnsafeByteOperations.unsafeWrap(tasks));
    return Order.newBuilder()
        .setRequest(request)
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(Order.REQUEST_FIELD_NUMBER, value.build())
                .build())
        .build();
  }
}
