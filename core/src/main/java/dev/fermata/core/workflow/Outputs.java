package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.service.TicketCalls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a run has told the outside, and so what a reply may be the reply to: its reports, and its
 * calls that may ask somebody for one. A call is known here by its {@link Keys#request}.
 */
final class Outputs {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
  record Saved(long hash, long reports, long[] asked, int listenedAfter, long[] silent) {}

  private final KnownCalls calls;
  private final ByteString secret;

  /** The calls that may ask for a reply, in order. */
  private final List<Long> asked = new ArrayList<>(0);

  /** The other calls. */
  private final Set<Long> silent = new LinkedHashSet<>(0);

  /** The calls of earlier runs that no reply can be for, or that are waived. */
  private final Set<Long> excused = new LinkedHashSet<>(0);

  private long hash;
  private long reports;

  /** How many of the calls that ask may have been replied to, as far as this run can tell. */
  private int listenedAfter;

  /** The calls of earlier runs that this one has not used. Null until it is needed. */
  private @Nullable List<CallFacts> unused;

  Outputs(KnownCalls calls, ByteString secret) {
    this.calls = calls;
    this.secret = secret;
  }

  /** A sum, since only the calls of one branch have an order. */
  long hash() {
    return hash;
  }

  /**
   * Notes a call that the branch begins to wait for, and returns whether it may ask for a reply.
   */
  boolean called(Branch branch, Intent call) {
    long request = Keys.request(secret, call);
    if (!mayAsk(call)) {
      silent.add(request);
      return false;
    }

    asked.add(request);
    excused.remove(request);
    add(branch, Keys.mix(branch.lastCall, request));
    branch.lastCall = request;
    branch.lastWait = 0;
    return true;
  }

  static boolean mayAsk(Intent call) {
    var method = call.getHttp().getMethod();
    return call.getKind() != Intent.Kind.TIMER
        && !TicketCalls.isOne(call)
        && !call.getPrepares().getAtCommit()
        && !(call.getQuestion() && (method.equals("GET") || method.equals("HEAD")));
  }

  void reported(Branch branch, long change) {
    long report = Keys.mix(branch.said(), change);
    add(branch, report);
    reports += report;
  }

  /** The part of the {@link #hash} that stems from labels and progress. */
  long reports() {
    return reports;
  }

  boolean hasSeveralCalls() {
    return asked.size() > 1;
  }

  boolean hasUnheardCalls() {
    return listenedAfter < asked.size();
  }

  void listened() {
    listenedAfter = asked.size();
  }

  /**
   * Spares later runs the calls that have asked nobody.
   *
   * @param hasEnded whether the run is complete, so that it is known what it never listened for
   */
  void excuseSilentCalls(boolean hasEnded) {
    excused.addAll(silent);
    if (hasEnded && listenedAfter < asked.size()) {
      excused.addAll(asked.subList(listenedAfter, asked.size()));
      asked.subList(0, listenedAfter).forEach(excused::remove);
    }
  }

  void waive() {
    unused().forEach(call -> excused.add(call.getIdentity()));
  }

  /** Whether a reply may be for a call that only an earlier run has made. */
  boolean lacksACall() {
    var lacking = unused().stream().filter(it -> !excused.contains(it.getIdentity())).toList();
    if (lacking.isEmpty()) {
      return false;
    }

    // A call that has yet to take over an equal one is made all the same.
    var missing = new HashMap<Long, Integer>();
    calls.facts().forEach(call -> missing.merge(call.getIdentity(), 1, Integer::sum));
    asked.forEach(request -> missing.merge(request, -1, Integer::sum));
    return lacking.stream().anyMatch(call -> missing.getOrDefault(call.getIdentity(), 0) > 0);
  }

  /** The {@link Transcript} stores these, since they must outlast rewinds. */
  Set<Long> excused() {
    return excused;
  }

  Saved save() {
    return new Saved(hash, reports, arrayOf(asked), listenedAfter, arrayOf(silent));
  }

  void restore(Saved saved) {
    hash = saved.hash();
    reports = saved.reports();
    listenedAfter = saved.listenedAfter();
    Arrays.stream(saved.asked()).forEach(asked::add);
    Arrays.stream(saved.silent()).forEach(silent::add);
    asked.forEach(excused::remove);
  }

  private void add(Branch branch, long output) {
    hash += output;
    branch.past = branch.past.saying(output);
  }

  private List<CallFacts> unused() {
    if (unused == null) {
      unused = new ArrayList<>(calls.facts());
      unused.removeIf(it -> it.getKind() == Intent.Kind.TIMER || it.getWaived());
    }
    unused.removeIf(it -> calls.isUsed(it.getCall()));
    return unused;
  }

  private static long[] arrayOf(Collection<Long> requests) {
    return requests.stream().mapToLong(Long::longValue).toArray();
  }
}
