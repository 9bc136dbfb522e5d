package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.journal.Line;
import dev.fermata.core.schema.journal.Lines;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A list of a {@link Transcript}'s lines, in pages of memos. It is cheap to change near its end.
 */
final class StoredLines extends AbstractList<Line> {
  private static final int PAGE_LINES = 16;

  private final KnownCalls calls;
  private final ByteString secret;
  private final String name;
  private final List<Line> lines = new ArrayList<>(0);

  /** The memos have all lines before this one. */
  private int firstChanged;

  StoredLines(KnownCalls calls, ByteString secret, String name, int size) {
    this.calls = calls;
    this.secret = secret;
    this.name = name;
    while (lines.size() < size) {
      var memo = Objects.requireNonNull(calls.answerTo(keyOf(lines.size())), "a page is missing");
      var page = Stored.parse(Lines.parser(), memo.getBody().toByteArray()).getLinesList();
      lines.addAll(page.subList(0, Math.min(PAGE_LINES, size - lines.size())));
    }
    firstChanged = size;
  }

  @Override
  public int size() {
    return lines.size();
  }

  @Override
  public Line get(int index) {
    return lines.get(index);
  }

  @Override
  public Line set(int index, Line line) {
    firstChanged = Math.min(firstChanged, index);
    return lines.set(index, line);
  }

  @Override
  public void add(int index, Line line) {
    firstChanged = Math.min(firstChanged, index);
    lines.add(index, line);
  }

  @Override
  public Line remove(int index) {
    firstChanged = Math.min(firstChanged, index);
    return lines.remove(index);
  }

  /** Takes back all changes since this copy was made. */
  void restore(List<Line> copy) {
    int same = 0;
    while (same < size() && same < copy.size() && get(same).equals(copy.get(same))) {
      same++;
    }
    firstChanged = Math.min(firstChanged, same);
    lines.clear();
    lines.addAll(copy);
  }

  /** Records the pages that have changed. The caller must record the size with them. */
  void store() {
    int first = firstChanged < size() ? firstChanged - firstChanged % PAGE_LINES : size();
    for (int from = first; from < size(); from += PAGE_LINES) {
      var page = lines.subList(from, Math.min(size(), from + PAGE_LINES));
      calls.updateMemo(keyOf(from), Lines.newBuilder().addAllLines(page).build().toByteString());
    }
    firstChanged = size();
  }

  private ByteString keyOf(int firstLine) {
    return Keys.lasting(secret, name, firstLine);
  }
}
