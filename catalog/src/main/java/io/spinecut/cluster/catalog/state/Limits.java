package io.spinecut.cluster.catalog.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.tree.error.SpinecutException;
import java.util.Map;

/** What a command may hold. It is checked before the command reaches the log. */
public final class Limits {
  static final int COMMAND_BYTES = 3 << 20;
  static final int NAME_CHARACTERS = 256;
  private static final int DESCRIPTION_BYTES = 64 << 10;
  private static final int QUERY_TEXT_BYTES = 256 << 10;
  private static final long LONGEST_MILLIS = 100L * 365 * 24 * 3600 * 1000;

  private Limits() {}

  /** The sender's check. */
  public static void check(Command command) {
    checkWhole(command);
    if (command.hasPin()) {
      checkPin(command.getPin());
    } else if (command.hasHold()) {
      checkPin(command.getHold());
    } else {
      checkFields(command);
    }
  }

  /** Every query waits for this, so it does without reflection. The ledger reads no other field. */
  private static void checkPin(Command.Pin pin) {
    QueryEntry query = pin.getQuery();
    checkName(query.getUser());
    checkName(query.getId());
    checkName(query.getTokenId());
    checkName(query.getDocument());
    checkText(query.getText());
    query.getNamesList().forEach(name -> checkName(name.getName()));
    checkBytes("answer", pin.getProposal().getAnswer());
    checkMillis(pin.getLeaseMillis());
    checkMillis(pin.getProposal().getKeepMillis());
  }

  /** The leader's: it may be of an older release than the sender, and must be able to append it. */
  public static void checkWhole(Command command) {
    if (command.getActionCase() == Command.ActionCase.ACTION_NOT_SET) {
      throw SpinecutException.invalid("UNKNOWN_COMMAND", "This voter's release lacks the command.");
    }
    checkSize("request", command.getSerializedSize(), COMMAND_BYTES);
  }

  static void checkSize(String what, long bytes, long limit) {
    if (bytes > limit) {
      throw SpinecutException.invalid(
          "TOO_LARGE", "The " + what + " takes " + bytes + " bytes; the limit is " + limit + ".");
    }
  }

  static void checkPresent(String what, String name) {
    if (name.isEmpty()) {
      throw SpinecutException.invalid("BAD_NAME", "The " + what + " is empty.");
    }
  }

  /** Recurses on the schema, which is three messages deep. */
  private static void checkFields(Message message) {
    for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
      String field = entry.getKey().getName();
      switch (entry.getValue()) {
        case Message nested -> checkFields(nested);
        case String text when isQueryText(message, field) -> checkText(text);
        case String name -> checkName(name);
        case ByteString bytes -> checkBytes(field, bytes);
        case Long millis when field.endsWith("millis") -> checkMillis(millis);
        default -> {}
      }
    }
  }

  private static boolean isQueryText(Message message, String field) {
    return field.equals("text")
        || (message instanceof ProjectionEntry && (field.equals("rows") || field.equals("key")));
  }

  private static void checkText(String text) {
    checkSize("query", ByteString.copyFromUtf8(text).size(), QUERY_TEXT_BYTES);
  }

  private static void checkMillis(long millis) {
    if (millis < 0 || millis > LONGEST_MILLIS) {
      throw SpinecutException.invalid("BAD_DURATION", "A duration is from 0 to 100 years.");
    }
  }

  private static void checkBytes(String field, ByteString bytes) {
    checkSize(field, bytes.size(), bytesLimit(field));
  }

  private static int bytesLimit(String field) {
    return switch (field) {
      case "answer" -> Conventions.MAX_ANSWER_BYTES;
      case "record", "options" -> COMMAND_BYTES;
      default -> DESCRIPTION_BYTES;
    };
  }

  private static void checkName(String name) {
    if (name.length() > NAME_CHARACTERS
        || name.codePoints()
            .anyMatch(
                c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE)) {
      throw SpinecutException.invalid(
          "BAD_NAME",
          "A name or ID has at most " + NAME_CHARACTERS + " characters, and no control character.");
    }
  }
}
