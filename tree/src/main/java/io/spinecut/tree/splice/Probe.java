package io.spinecut.tree.splice;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.format.v3.DocumentWalk;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A search for one node in a piece, which reads only the tiles around it.
 *
 * @param forText whether it looks for the text that opens or closes at step {@code at}, and not for
 *     the first element that has at least so many nodes before it
 */
public record Probe(int slot, boolean forText, long at) {
  public Optional<Site> run(Chunk chunk) {
    Search search = forText ? new TextSearch(at) : new ElementSearch(at);
    DocumentWalk.walk(chunk.piece(slot), search);
    return Optional.ofNullable(search.found);
  }

  private abstract static class Search implements DocumentVisitor {
    long step;
    @Nullable Site found;

    @Override
    public boolean skips(long nodes) {
      return skips(nodes, nodes);
    }

    @Override
    public void hole() {
      step++;
    }
  }

  private static final class ElementSearch extends Search {
    private final Map<String, String> namespaces = new LinkedHashMap<>();
    private final Map<String, String> attributes = new LinkedHashMap<>();
    private long toPass;
    private long start;

    /** How many nodes are open, from the element on. */
    private long depth;

    ElementSearch(long toPass) {
      this.toPass = toPass;
    }

    @Override
    public boolean skips(long opens, long closes) {
      if (depth == 0 ? opens > toPass : depth + opens <= closes) {
        return false;
      }
      toPass -= opens;
      step += opens + closes;
      depth += depth == 0 ? 0 : opens - closes;
      return true;
    }

    @Override
    public void open(Label label) {
      step++;
      if (depth > 0) {
        depth++;
      } else if (toPass-- <= 0 && found == null && label.kind() == NodeKind.ELEMENT) {
        depth = 1;
        start = step;
      }
    }

    @Override
    public void namespace(String name, Slice value) {
      if (depth == 1) {
        namespaces.put(name, value.toString());
      }
    }

    @Override
    public void attribute(String name, Slice value) {
      toPass--;
      step += 2;
      start = depth == 1 ? step : start;
      if (depth == 1) {
        attributes.put(name, value.toString());
      }
    }

    @Override
    public void content(Slice part) {}

    @Override
    public void close(Label label) {
      if (depth > 0 && --depth == 0) {
        found = new Site(label, start, step, null, namespaces, attributes);
      }
      step++;
    }

    @Override
    public boolean isDone() {
      return found != null;
    }
  }

  private static final class TextSearch extends Search {
    private final long wanted;
    private long opened;
    private boolean inText;
    private @Nullable String value;

    TextSearch(long wanted) {
      this.wanted = wanted;
    }

    @Override
    public boolean skips(long opens, long closes) {
      boolean skipped = opens + closes == 0 || step + opens + closes <= wanted;
      step += skipped ? opens + closes : 0;
      inText &= !skipped || closes == 0;
      return skipped;
    }

    @Override
    public void open(Label label) {
      inText = label.kind() == NodeKind.TEXT;
      opened = step++;
    }

    @Override
    public void attribute(String name, Slice content) {
      step += 2;
    }

    @Override
    public void content(Slice part) {
      if (inText && (opened == wanted || step == wanted)) {
        value = part.toString();
      }
    }

    @Override
    public void fragment(NodeKind kind, Slice part) {}

    @Override
    public void close(Label label) {
      if (label.kind() == NodeKind.TEXT && (opened == wanted || step == wanted)) {
        found = new Site(label, step, step, value, Map.of(), Map.of());
      }
      inText = false;
      step++;
    }

    @Override
    public boolean isDone() {
      return step > wanted && !inText;
    }
  }
}
