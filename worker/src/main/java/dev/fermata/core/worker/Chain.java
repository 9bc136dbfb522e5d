package dev.fermata.core.worker;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.TeamTurn;
import dev.fermata.core.tuple.Patterns;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Orders the workflows that share one turn on a channel. They rewind side by side, and then take
 * from the channel one at a time. Each is offered the tuples that those before it have staged, and
 * its attempt follows theirs.
 *
 * <p>Safety never depends on it: such a tuple is a {@link SpeculativeReads guess} like any other.
 */
final class Chain {
  /** A larger attempt has no follower, since its shards could not apply it in slices. */
  private static final int MAX_DELTAS = 64;

  private final ChannelId channel;
  private final Loop loop;
  private final Runnable onEnd;

  /** How many have yet to leave. The grant of one may be late, or never come. */
  private int members;

  /** After this no member can join. Those that have joined go on. */
  private final Loop.Timer endTimer;

  /** The members that wait to read the channel, in order. */
  private final SequencedMap<String, Runnable> waiting = new LinkedHashMap<>();

  /** The copies that the chain's attempts have put, and not taken again. */
  private final SequencedMap<ByteString, Long> staged = new LinkedHashMap<>();

  /** The one member that may read the channel now. */
  private @Nullable String reader;

  private Loop.Timer readerTimer = () -> {};
  private String last = "";
  private boolean isBroken;

  Chain(TeamTurn turn, Loop loop, Runnable onEnd) {
    this.channel = turn.getChannel();
    this.members = turn.getMembers();
    this.endTimer = loop.after(loop.timings().commit().conflictTurnMillis, onEnd);
    this.loop = loop;
    this.onEnd = onEnd;
  }

  /** Makes the member the reader, unless it must wait for another. */
  boolean tryToRead(String workflow, List<Find> finds) {
    if (isBroken || finds.stream().noneMatch(this::isOnChannel)) {
      return true;
    }
    if (reader == null) {
      setReader(workflow);
    }
    return workflow.equals(reader);
  }

  void awaitReading(String workflow, Runnable then) {
    waiting.put(workflow, then);
  }

  boolean isReader(String workflow) {
    return workflow.equals(reader);
  }

  /** Returns a page of staged tuples if they are enough for a take, or else null. */
  @Nullable Found offer(Find find) {
    if (!isOnChannel(find) || find.getTaker().isEmpty() || !find.getAfter().isEmpty()) {
      return null;
    }
    var matches = Patterns.matcher(find.getPattern());
    var page = Found.newBuilder().setSteered(true);
    long missing = find.getCopies();
    for (var tuple : staged.entrySet()) {
      if (missing > 0 && matches.test(tuple.getKey())) {
        page.addRowsBuilder().setTuple(tuple.getKey()).setCount(tuple.getValue());
        missing -= tuple.getValue();
      }
    }
    return missing > 0 || page.getRowsCount() == 0 ? null : page.build();
  }

  /** Adds the reader's attempt. Returns the workflow that it follows, or "". */
  String add(String workflow, List<Part> parts) {
    var predecessor = last;
    last = workflow;
    var deltas = parts.stream().flatMap(part -> part.getDeltasList().stream()).toList();
    if (deltas.size() > MAX_DELTAS) {
      breakUp();
      return predecessor;
    }
    for (var delta : deltas) {
      if (delta.getChannel().equals(channel)) {
        staged.merge(delta.getTuple(), delta.getChange(), Long::sum);
      }
    }
    staged.values().removeIf(copies -> copies <= 0);
    return predecessor;
  }

  void leave(String workflow) {
    waiting.remove(workflow);
    if (isReader(workflow)) {
      readerTimer.cancel();
      reader = null;
      var next = waiting.pollFirstEntry();
      if (next != null) {
        setReader(next.getKey());
        loop.soon(next.getValue());
      }
    }
    if (--members == 0) {
      endTimer.cancel();
      onEnd.run();
    }
  }

  /** A reader may wait for a shard that is down, which the others may not need. */
  private void setReader(String workflow) {
    reader = workflow;
    readerTimer = loop.after(loop.timings().commit().conflictTurnMillis, this::breakUp);
  }

  /** Lets each member go on by itself. */
  private void breakUp() {
    isBroken = true;
    readerTimer.cancel();
    reader = null;
    waiting.values().forEach(loop::soon);
    waiting.clear();
  }

  private boolean isOnChannel(Find find) {
    return find.getPattern().getChannel().equals(channel);
  }
}
