package dev.fermata.core.home.calls;

import dev.fermata.core.home.state.Leases;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.CallPoll;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.OfferedCall;
import dev.fermata.core.schema.OfferedCalls;
import dev.fermata.core.schema.Wake;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The polls that wait at one home for calls of pulled services. The dispatcher offers such a call
 * to a poll, where it would otherwise wake a worker. A service has one broker, which has up to two
 * polls: one for any calls, and one for confirms and releases alone. The first offers those too, so
 * the second counts only in its absence.
 */
final class CallPolls {
  private static final HomeResponse NO_CALLS =
      HomeResponse.newBuilder().setOffered(OfferedCalls.getDefaultInstance()).build();

  private record Key(String service, boolean onlyEndings) {}

  private record Poll(int wanted, long endsAtMillis, Consumer<HomeResponse> reply) {}

  private final WorkflowTable workflows;
  private final Loop loop;
  private final Map<Key, Poll> polls = new LinkedHashMap<>();

  CallPolls(WorkflowTable workflows, Loop loop) {
    this.workflows = workflows;
    this.loop = loop;
  }

  void add(CallPoll poll, Consumer<HomeResponse> reply) {
    if (poll.getWanted() == 0) {
      reply.accept(NO_CALLS);
      return;
    }
    var waiting = new Poll(poll.getWanted(), loop.millis() + poll.getWaitMillis(), reply);
    var replaced = polls.put(new Key(poll.getService(), poll.getOnlyEndings()), waiting);
    if (replaced != null) {
      replaced.reply.accept(NO_CALLS);
    }
  }

  int wanted(String service) {
    var poll = polls.get(keyOf(service));
    return poll == null ? 0 : poll.wanted;
  }

  boolean wantsOnlyEndings(String service) {
    return !polls.containsKey(new Key(service, false));
  }

  private Key keyOf(String service) {
    return new Key(service, wantsOnlyEndings(service));
  }

  /** Answers a service's poll with the due calls of these wakes. */
  void offer(String service, Map<String, Wake.Builder> wakes) {
    var offered = OfferedCalls.newBuilder();
    wakes.forEach(
        (id, wake) -> {
          var workflow = workflows.find(id);
          for (var due : wake.getDueList()) {
            int bytes =
                workflow == null ? 0 : new Leases(workflow.calls()).requestBytes(due.getCall());
            offered.addCalls(
                OfferedCall.newBuilder()
                    .setWorkflow(id)
                    .setCall(due.getCall())
                    .setGeneration(due.getGeneration())
                    .setRequestBytes(bytes));
          }
        });
    var poll = Objects.requireNonNull(polls.remove(keyOf(service)));
    poll.reply.accept(HomeResponse.newBuilder().setOffered(offered).build());
  }

  void tick() {
    if (polls.isEmpty()) {
      return;
    }
    var ended = polls.values().stream().filter(it -> it.endsAtMillis <= loop.millis()).toList();
    polls.values().removeAll(ended);
    ended.forEach(poll -> poll.reply.accept(NO_CALLS));
  }
}
