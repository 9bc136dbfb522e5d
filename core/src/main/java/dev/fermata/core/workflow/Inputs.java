package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.Line;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.matching.Want;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Describes a run's inputs as the lines of a {@link Transcript}, and compares the run with lines.
 */
final class Inputs {
  record Saved(long looks, boolean hasReadTheClock) {}

  private final Interpreter interpreter;

  /** How many matches that do not wait have read the space. */
  long looks;

  boolean hasReadTheClock;

  /** A sum over the branches that wait for a tuple or a message. */
  private long listeners;

  private int timers;

  Inputs(Interpreter interpreter) {
    this.interpreter = interpreter;
  }

  /** Whether this waits for something that comes unasked: a committed tuple, or a message. */
  static boolean listens(@Nullable Wait wait) {
    return wait instanceof Wait.Matching match
        && (match.blocking() || match.hasExpired())
        && (match.involvesSpace() || match.hasMailbox());
  }

  static long hashOf(ChannelId channel) {
    return Keys.hash(channel.toByteString());
  }

  static long hashOf(ChannelId channel, ByteString tuple) {
    return Keys.mix(hashOf(channel), Keys.hash(tuple));
  }

  static List<Long> channelsOf(Wait.Matching match) {
    return match.wants().stream().filter(Want::shared).map(it -> hashOf(it.channel())).toList();
  }

  /** Whether two matches have given their programs the same. */
  static boolean areAlike(Line one, Line other) {
    return one.getAlternative() == other.getAlternative() && sumOf(one) == sumOf(other);
  }

  /** Notes where a branch has just suspended. */
  static void suspended(Branch branch) {
    branch.site = 0;
    if (branch.waitingFor instanceof Wait.Matching match
        && (match.timer() != null || listens(match))
        && branch.routine instanceof Routine.Code(var continuation)) {
      long name = nameOf(match);
      branch.site = name == branch.lastWait ? continuation.sites() - branch.lastSites : 0;
      branch.lastSites = continuation.sites();
      branch.lastWait = name;
    }
  }

  void parked(Branch branch, Wait wait) {
    branch.waitName = nameOf(wait);
    timers += isTimed(wait) ? 1 : 0;
    if (listens(wait)) {
      listeners += Keys.mix(branch.waitName, contextOf(branch));
    }
  }

  void unparked(Branch branch, Wait wait) {
    timers -= isTimed(wait) ? 1 : 0;
    if (listens(wait)) {
      listeners -= Keys.mix(branch.waitName, contextOf(branch));
    }
  }

  int timers() {
    return timers;
  }

  /**
   * Whether an answer's rival could be there at once after a rewind: a reply, or a past deadline.
   */
  boolean isInARace() {
    return anyListens() || (timers > 0 && hasReadTheClock);
  }

  /** Whether it has timers that neither race a reply nor can stand for a time of day. */
  boolean hasOnlyLooseTimers() {
    return timers > 0 && !isInARace();
  }

  boolean anyListens() {
    return listeners != 0;
  }

  /** The line for the answer of the call, or the firing of the timer, that the branch waits for. */
  Line ofAnswer(Branch branch, Intent call) {
    return call.getKind() == Intent.Kind.TIMER
        ? atWait(Line.Kind.TIMER, branch)
            .setMillis(call.getTimeoutMillis())
            .setTimers(timers)
            .build()
        : Line.newBuilder().setCall(call.getCall()).setLooks(looks).build();
  }

  Line ofMessage(Answer message) {
    var envelope = message.getEnvelope();
    var line = now(Line.Kind.MESSAGE).setCall(message.getCall());
    return line.setSubject(envelope.getMailbox() + "/" + envelope.getId()).build();
  }

  /** Must be called before the finding's takes are staged. */
  Line ofMatch(Branch branch, Wait.Matching match, Finding finding) {
    var channels = interpreter.channels();
    var line = atWait(Line.Kind.MATCH, branch).setAlternative(finding.getAlternative());
    for (var pick : finding.getPicksList()) {
      var want = match.wants().get(pick.getWant());
      if (!want.shared()) {
        continue;
      }

      var tuple = pick.getTuple();
      var picked = line.addPicksBuilder().setTuple(hashOf(want.channel(), tuple));
      picked.setChannel(hashOf(want.channel())).setCopies(pick.getCopies());
      if (want.takes()) {
        long own = channels.staged(want.channel(), tuple) + channels.taken(want.channel(), tuple);
        picked.setTaken(Math.max(0, pick.getCopies() - own));
        picked.setLeft(pick.getSeen() - pick.getCopies());
      } else if (interpreter.outputs().hash() != 0 && namesTheWorkflow(want.pattern())) {
        picked.setHeard(channels.staged(want.channel(), tuple) < pick.getCopies());
      }
      if (want.takes() || picked.getHeard()) {
        picked.setAddressed(namesTheWorkflow(want.pattern()));
        line.setSubject(Namespace.localName(want.channel().getName()));
      }
    }
    return line.build();
  }

  /** Returns the branch that is at the wait of a timer's or a match's line, or null. */
  @Nullable Branch waiterFor(Line line) {
    Branch best = null;
    int bestLikeness = -1;
    for (var branch : interpreter.tree().branches()) {
      if (branch.parkedAs > 0 && branch.waitName == line.getWait()) {
        int likeness = likeness(branch, line);
        if (likeness > bestLikeness) {
          best = branch;
          bestLikeness = likeness;
        }
      }
    }
    return best;
  }

  /**
   * Whether the run has said all that it had at this line and no more, and listens as it did.
   *
   * @param waiter the branch at the line's wait, or null for a message
   */
  boolean repeats(Line line, @Nullable Branch waiter) {
    return line.getOutputs() == interpreter.outputs().hash()
        && (waiter == null || contextOf(waiter) == line.getContext())
        && (line.getKind() == Line.Kind.MATCH || line.getListeners() == listeners);
  }

  Saved save() {
    return new Saved(looks, hasReadTheClock);
  }

  void restore(Saved saved) {
    looks = saved.looks();
    hasReadTheClock = saved.hasReadTheClock();
  }

  /** Ranks the branches whose waits have one name. It is negative if this cannot be the one. */
  private int likeness(Branch branch, Line line) {
    boolean lastsAsLong = true;
    if (line.getKind() == Line.Kind.TIMER) {
      var timer = Objects.requireNonNull(branch.waitingFor).awaitedCall();
      lastsAsLong = timer != null && timer.getTimeoutMillis() == line.getMillis();
      // A length that is worked out from the clock differs in every run.
      if (timer == null || !(lastsAsLong || hasReadTheClock)) {
        return -1;
      }
    }
    return (contextOf(branch) == line.getContext() ? 4 : 0)
        + (branch.path == line.getPath() ? 2 : 0)
        + (lastsAsLong ? 1 : 0);
  }

  private Line.Builder atWait(Line.Kind kind, Branch branch) {
    return now(kind).setWait(branch.waitName).setContext(contextOf(branch)).setPath(branch.path);
  }

  private Line.Builder now(Line.Kind kind) {
    var line = Line.newBuilder().setKind(kind).setLooks(looks);
    return line.setOutputs(interpreter.outputs().hash()).setListeners(listeners);
  }

  boolean couldHearAReply(Wait.Matching match) {
    return match.hasMailbox()
        || (listens(match) && match.takesFromSpace())
        || match.wants().stream().anyMatch(it -> it.shared() && namesTheWorkflow(it.pattern()));
  }

  boolean namesTheWorkflow(Pattern pattern) {
    return new Addressee(Namespace.localName(interpreter.start().getWorkflow())).isIn(pattern);
  }

  private static boolean isTimed(Wait wait) {
    var call = wait.awaitedCall();
    return call != null && call.getKind() == Intent.Kind.TIMER;
  }

  private static long contextOf(Branch branch) {
    return Keys.mix(branch.lastCall, branch.site);
  }

  /** It leaves out timeouts, and the numbers of private channels and branches, which may shift. */
  static long nameOf(Wait wait) {
    long name = wait.verb().getNumber();
    if (wait instanceof Wait.Matching match) {
      for (int i = 0; i < match.wants().size(); i++) {
        var want = match.wants().get(i);
        int digest = want.shared() || Mailroom.isMailbox(want) ? want.digest() : 0;
        name = Keys.mix(name + want.alternative(), digest);
      }
    }
    return name;
  }

  private static long sumOf(Line match) {
    return match.getPicksList().stream().mapToLong(it -> it.getTuple() * it.getCopies()).sum();
  }
}
