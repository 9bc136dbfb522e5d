package dev.fermata.examples.classics.probes;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Omittable;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The anomalies that weaker isolation allows, and the hot spots that locking is slow on. */
public final class Conflicts {
  public record Counter(long value) {}

  public record OnCall() {}

  public record Booking(int slot, String guest) {}

  public record Job(long job) {}

  public record Done(long job, String worker) {}

  public static final Channels<Counter> COUNTERS = Channels.named("counters", Counter.class);
  public static final Channels<OnCall> ON_CALL = Channels.named("on-call", OnCall.class).asStock();
  public static final Channels<Booking> BOOKINGS = Channels.named("bookings", Booking.class);
  public static final Channels<Job> JOBS = Channels.named("jobs", Job.class).asStock();
  public static final Channels<Done> DONE = Channels.named("done", Done.class);

  public record Increment(String key, @Omittable boolean gated) {}

  public record Leave(String doctor, String colleague, @Omittable boolean gated) {}

  public record Book(String room, int slot, @Omittable boolean gated) {}

  public record Work(String queue, int jobs, @Omittable boolean gated) {}

  /**
   * @param saw the counter's old value, the colleague's count, or the slot's number of bookings
   * @param changed whether it wrote anything
   */
  public record Observed(long saw, boolean changed, @Nullable String approval) {}

  public record Worked(List<Long> jobs, @Nullable String approval) {}

  private Conflicts() {}

  /** A lost update, if two could see the same value. The counter must have been put first. */
  @Workflow
  public static Observed increment(Flow flow, Increment request) {
    var counter = COUNTERS.at(request.key());
    long value = flow.take(counter).value();
    var approval = Gate.pass(flow, request.gated());
    flow.put(counter, new Counter(value + 1));
    return new Observed(value, true, approval);
  }

  /** Write skew, if two doctors could each go home because the other is on call. */
  @Workflow
  public static Observed goOffCall(Flow flow, Leave request) {
    long covering = flow.count(ON_CALL.at(request.colleague()));
    var approval = Gate.pass(flow, request.gated());
    boolean left = covering > 0 && flow.tryTake(ON_CALL.at(request.doctor()), 1);
    return new Observed(covering, left, approval);
  }

  /** A phantom, if two guests could each book a slot because nobody has. */
  @Workflow
  public static Observed book(Flow flow, Book request) {
    var room = BOOKINGS.at(request.room());
    long bookings = flow.count(room.where(Booking::slot, request.slot()));
    var approval = Gate.pass(flow, request.gated());
    if (bookings == 0) {
      flow.put(room, new Booking(request.slot(), flow.id()));
    }
    return new Observed(bookings, bookings == 0, approval);
  }

  /** Does up to so many jobs, whichever they are. None at all means that the queue was empty. */
  @Workflow
  public static Worked work(Flow flow, Work request) {
    var jobs = new ArrayList<Long>();
    while (jobs.size() < request.jobs()
        && flow.tryTake(JOBS.at(request.queue())).orElse(null) instanceof Job(var job)) {
      flow.put(DONE.at(request.queue()), new Done(job, flow.id()));
      jobs.add(job);
    }
    return new Worked(jobs, Gate.pass(flow, request.gated()));
  }
}
