package io.spinecut.formats.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Malformed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;

/** Collects what a {@link Dtd} needs of the declarations. */
final class DtdReader extends DtdHandler {
  /** Escapes make a text up to eight times as long. */
  private static final int MOST_ESCAPED_CHARS = 1 << 20;

  /** The heap that a parse takes for each character of the densest declarations. */
  private static final int HEAP_PER_DENSE = 40;

  /** The same for text that is only copied into growing buffers. */
  private static final int HEAP_PER_COPIED = 10;

  /** One of these comes with each thing for which the parser makes objects. */
  private static final String MARKS = "<(|,%#'\"";

  private static final int HEAP_PER_MARK = 170;
  private static final int LEAST_ALLOWANCE = 32 << 10;

  /** One try at a DTD. {@code original} turns what the parser reports into what the DTD says. */
  private record Input(
      String prolog, String supplied, UnaryOperator<String> original, LongConsumer heap) {
    int length() {
      return prolog.length() + supplied.length();
    }
  }

  private final Input input;
  private final int allowance;
  private final long heapForText;
  private final LostSpace lostSpace;
  private final ParameterExpansion expansion;
  private final DtdBuilder dtd = new DtdBuilder();
  private final Set<String> entities = new HashSet<>();
  private final Map<String, Integer> attributeCounts = new HashMap<>();
  private final Map<String, Integer> defaultBytes = new HashMap<>();
  private int mostAttributes;

  private DtdReader(Input input, int allowance) {
    super(input.supplied);
    this.input = input;
    this.allowance = allowance;
    heapForText = heapFor(input.prolog) + heapFor(input.supplied);
    input.heap.accept(heapForText);
    lostSpace = new LostSpace(input.supplied);
    expansion =
        new ParameterExpansion(Limits.PARAMETER_EXPANSION_CHARS, input.prolog, input.supplied);
  }

  private static long heapFor(String text) {
    long chars = text.length();
    long marks = text.chars().filter(next -> MARKS.indexOf(next) >= 0).count();
    return Math.min(HEAP_PER_DENSE * chars, HEAP_PER_COPIED * chars + HEAP_PER_MARK * marks);
  }

  static String codeOf(SAXParseException refusal) {
    return refusal instanceof PastLimit limit ? limit.code : "MALFORMED_DTD";
  }

  /**
   * Reads a prolog that ends with its DOCTYPE and has no XML declaration.
   *
   * @param heap hears how much of the heap that takes in all, before it is used, and may throw
   */
  static Dtd read(String prolog, LongConsumer heap) throws SAXParseException {
    return onOwnThread(new Input(prolog, "", UnaryOperator.identity(), heap));
  }

  /** Reads an internal subset and then an external one, so that the first takes precedence. */
  static Dtd read(String internalSubset, String external, LongConsumer heap)
      throws SAXParseException {
    String prolog = "<!DOCTYPE x SYSTEM '" + SUPPLIED + "' [" + internalSubset + "]>";
    return onOwnThread(new Input(prolog, external, UnaryOperator.identity(), heap));
  }

  /**
   * A parse can take long, and a virtual thread would keep its carrier from others all the while.
   */
  private static Dtd onOwnThread(Input input) throws SAXParseException {
    var result = new CompletableFuture<Dtd>();
    Thread.ofPlatform()
        .name("dtd")
        .daemon()
        .start(() -> {
          try {
            result.complete(collectOrEscape(input));
          } catch (Throwable e) {
            result.completeExceptionally(e);
          }
        });
    try {
      return result.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case SAXParseException refusal -> throw refusal;
        case RuntimeException failure -> throw failure;
        case null, default -> throw e;
      }
    }
  }

  /** Escapes move an error's column, so they are a second try. */
  private static Dtd collectOrEscape(Input input) throws SAXParseException {
    try {
      return collect(input);
    } catch (SAXParseException first) {
      if (first instanceof PastLimit || input.length() > MOST_ESCAPED_CHARS) {
        throw first;
      }
      String prolog = NameEscapes.apply(input.prolog);
      String supplied = NameEscapes.apply(input.supplied);
      try {
        return collect(new Input(prolog, supplied, NameEscapes::undo, input.heap));
      } catch (SAXParseException second) {
        throw second.getLineNumber() <= first.getLineNumber()
            ? first
            : new SAXParseException(
                NameEscapes.undo(String.valueOf(second.getMessage())),
                null,
                second.getSystemId(),
                second.getLineNumber(),
                1);
      }
    }
  }

  /**
   * The parser expands a default without a word, up to a limit that is set beforehand. So that
   * limit is raised by steps, each of which the heap hears of.
   */
  private static Dtd collect(Input input) throws SAXParseException {
    for (int wanted = input.length() + LEAST_ALLOWANCE; ; wanted *= 4) {
      try {
        Dtd dtd = new DtdReader(input, Math.min(wanted, Limits.MARKUP_BYTES)).collect();
        if (dtd.hasAttributes()) {
          LostReferences.refuseAny(input.prolog, input.supplied);
        }
        return dtd;
      } catch (PastLimit e) {
        if (!e.wantsAllowance || wanted >= Limits.MARKUP_BYTES) {
          throw e;
        }
      }
    }
  }

  private Dtd collect() throws SAXParseException {
    account();
    parse(input.prolog, allowance);
    return dtd.build();
  }

  private void account() throws PastLimit {
    if (dtd.length() > Limits.DECLARED_BYTES) {
      throw pastLimit("TOO_LONG", "the entities and attributes so far take over 24 MiB");
    }
    if (mostAttributes * expansion.attributes() > Limits.ATTRIBUTE_SEARCHES) {
      throw pastLimit(
          "TOO_LONG",
          "its %d declarations of attributes are too many beside %d for one element"
              .formatted(expansion.attributes(), mostAttributes));
    }
    long chars = input.length() + expansion.chars();
    long copied = Math.max(0, allowance - chars) + Math.max(0, dtd.length() - chars);
    input.heap.accept(heapForText + HEAP_PER_DENSE * expansion.chars() + HEAP_PER_COPIED * copied);
  }

  @Override
  public void internalEntityDecl(String name, String value) throws SAXException {
    if (name.startsWith("%") && SUPPLEMENTARY.matcher(value).find()) {
      throw refusal(
          "a parameter entity may not hold a character beyond U+FFFF; write it as &#38;#x...;");
    }
    if (lostSpace.isDamaged(name, value) && !name.startsWith("%")) {
      throw refusal(
          "the entity "
              + Malformed.quote(name)
              + " has white space at the start of a parameter entity, or after an empty one; write it as &#32; in the outer value");
    }
    if (name.startsWith("%") && !expansion.declare(name, value)) {
      throw pastLimit(
          "ENTITY_EXPANSION",
          "with %s; parameter entities refer to themselves or expand past 16 MiB in all"
              .formatted(Malformed.quote(input.original.apply(name))));
    }
    if (expansion.spliced() instanceof String spliced) {
      throw refusal(
          "a reference starts in %s; and ends outside it"
              .formatted(Malformed.quote(input.original.apply(spliced))));
    }
    declare(name, input.original.apply(value));
  }

  @Override
  public void externalEntityDecl(String name, String publicId, String systemId) throws PastLimit {
    declare(name, null);
  }

  @Override
  public void unparsedEntityDecl(String name, String publicId, String systemId, String notation)
      throws PastLimit {
    declare(name, null);
  }

  private void declare(String name, @Nullable String replacement) throws PastLimit {
    if (!name.startsWith("%") && entities.add(input.original.apply(name))) {
      dtd.entity(input.original.apply(name), replacement);
    }
    account();
  }

  @Override
  public void attributeDecl(
      String element, String name, String type, String mode, @Nullable String value)
      throws SAXException {
    UnaryOperator<String> original = input.original;
    declareAttribute(
        original.apply(element),
        original.apply(name),
        type,
        value == null ? null : original.apply(value));
  }

  private void declareAttribute(String element, String name, String type, @Nullable String value)
      throws SAXException {
    mostAttributes = Math.max(mostAttributes, attributeCounts.merge(element, 1, Integer::sum));
    if (mostAttributes > Limits.DECLARED_ATTRIBUTES) {
      String cause = "<" + Malformed.quote(element) + "> has over 10,000 declared attributes";
      throw pastLimit("TOO_LONG", cause);
    }
    boolean tokenized = !type.equals("CDATA");
    // The JDK's parser leaves a last space on a tokenized value that has no other to remove.
    byte[] fallback =
        value == null ? null : (tokenized ? value.replaceFirst(" \\z", "") : value).getBytes(UTF_8);
    if (fallback != null
        && defaultBytes.merge(element, name.length() + fallback.length, Integer::sum)
            > Limits.DEFAULT_ATTRIBUTE_BYTES) {
      String cause = "the default attributes of <" + Malformed.quote(element) + "> pass 4 KiB";
      throw pastLimit("TOO_LONG", cause);
    }
    if (tokenized || fallback != null) {
      dtd.attribute(element, name, tokenized, fallback);
    }
    account();
  }
}
