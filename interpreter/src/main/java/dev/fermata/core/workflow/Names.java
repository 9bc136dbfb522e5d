package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.Event;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one run has taken in place of the usual ones, which follow from positions. Each
 * such renaming is an event, so a replay never depends on what else the call table holds.
 */
final class Names {
  private final JournalTail journal;
  private final ByteString secret;
  private final Set<Long> taken = new LinkedHashSet<>(0);

  Names(JournalTail journal, ByteString secret) {
    this.journal = journal;
    this.secret = secret;
  }

  /** Returns the usual key, or its first successor that this run has not given to another. */
  ByteString untaken(ByteString key) {
    return taken.isEmpty() ? key : untaken(key, this::successor);
  }

  ByteString successor(ByteString key) {
    return Keys.derive(secret, 0, "instead", key);
  }

  /** Records that the branch uses another name in place of the usual one. */
  void rename(Branch branch, ByteString usual, ByteString name) {
    var details = Event.newBuilder().setName(name).build();
    journal.record(branch, Event.Verb.RENAME, usual.hashCode(), "", details);
    taken.add(Keys.number(name));
  }

  /** Settles a branch's path, before its first step. */
  void starting(Branch branch) {
    if (branch.parent != null && (!taken.isEmpty() || nextRenaming() != null)) {
      var usual = untaken(nameOf(branch.path), Names::nextPath);
      branch.path = Keys.number(asJournaled(branch, usual));
    }
  }

  /** Returns the key of a reading of the clock, or of a random number. */
  ByteString draw(Branch branch, ByteString key) {
    return asJournaled(branch, untaken(key));
  }

  long[] save() {
    return taken.stream().mapToLong(Long::longValue).toArray();
  }

  void restore(long[] saved) {
    Arrays.stream(saved).forEach(taken::add);
  }

  /** Journals of format 8 also rename forks and draws. */
  private ByteString asJournaled(Branch branch, ByteString usual) {
    var recorded = nextRenaming();
    if (recorded == null
        || recorded.getBranch() != branch.number()
        || recorded.getDigest() != usual.hashCode()) {
      return usual;
    }
    rename(branch, usual, recorded.getName());
    return recorded.getName();
  }

  private @Nullable Event nextRenaming() {
    var recorded = journal.expected();
    return recorded != null && recorded.getVerb() == Event.Verb.RENAME ? recorded : null;
  }

  private ByteString untaken(ByteString first, UnaryOperator<ByteString> next) {
    var name = first;
    while (taken.contains(Keys.number(name))) {
      name = next.apply(name);
    }
    return name;
  }

  private static ByteString nextPath(ByteString name) {
    return nameOf(Keys.mix(Keys.number(name), Long.MIN_VALUE));
  }

  private static ByteString nameOf(long path) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(path).array());
  }
}
