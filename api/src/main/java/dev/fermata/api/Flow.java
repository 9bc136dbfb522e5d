package dev.fermata.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * All that a branch can do beyond computing.
 *
 * <p>Puts and takes on the space are <em>staged</em>: the workflow's own branches see them, nobody
 * else does, and they lock nothing. If something that the workflow saw is no longer so when it
 * commits, it runs again from that point, with the outside answers that it already has.
 */
public interface Flow {
  /** The workflow's id. */
  String id();

  // Tuples.

  /** A new channel that only this workflow has. Its branches use it to talk to one another. */
  <T extends Record> Channel<T> privateChannel(Class<T> type);

  /** Stages a put of one tuple. Others see it only once the workflow has committed. */
  <T extends Record> void put(Channel<T> channel, T tuple);

  /**
   * Stages a put of so many copies of a tuple. Copies are counted, so many cost no more than one.
   */
  <T extends Record> void put(Channel<T> channel, T tuple, long copies);

  /** Takes one tuple, waiting for as long as there is none. */
  @Waits
  <T extends Record> T take(Pattern<T> pattern);

  /** Takes one tuple, or returns empty if none has come within the timeout. */
  @Waits
  <T extends Record> Optional<T> take(Pattern<T> pattern, Duration timeout);

  /** Takes one tuple if there is one now. */
  @Waits
  <T extends Record> Optional<T> tryTake(Pattern<T> pattern);

  /** Takes so many copies at once, of one tuple or of several, waiting until there are enough. */
  @Waits
  <T extends Record> List<Copies<T>> take(Pattern<T> pattern, long copies);

  /** Takes so many copies, or none if there are too few now. */
  @Waits
  boolean tryTake(Pattern<?> pattern, long copies);

  /**
   * Takes so many copies if they are free now, and keeps them from other workflows for the
   * duration, of at most 30 days. After that it is a plain take. No read shows a reservation, and
   * nobody waits for one. An abort, a cancel or a dropped branch frees the copies, and a rewind
   * keeps them.
   */
  @Waits
  <T extends Record> Reserved<T> reserve(Pattern<T> pattern, long copies, Duration duration);

  /**
   * Changes a reservation to so many copies, and keeps its deadline. A reduction is always granted:
   * it gives back the last copies, frees them at once, and no longer needs them to exist. A rise
   * takes further free copies of the same pattern. If there are too few it is {@code CONTESTED},
   * and the reservation stays as it was.
   *
   * @param reserved any granted result of that reservation. The calling branch must have made it,
   *     or joined the branch that did
   */
  @Waits
  <T extends Record> Reserved<T> resize(Reserved<T> reserved, long copies);

  /**
   * Keeps a reservation's copies for the duration, from now on. That is always granted before its
   * time is up. Later it is {@code CONTESTED} if others have reserved the copies, and they then
   * stay a plain take.
   *
   * @param reserved as for {@link #resize}
   */
  @Waits
  <T extends Record> Reserved<T> renew(Reserved<T> reserved, Duration duration);

  /**
   * Takes all tuples that match now, which may be none. Any change to them before the commit is a
   * conflict.
   */
  @Waits
  <T extends Record> List<Copies<T>> takeAll(Pattern<T> pattern);

  /** Like {@link #take(Pattern)}, but leaves the tuple where it is. */
  @Waits
  <T extends Record> T read(Pattern<T> pattern);

  /** Reads one tuple, or returns empty if none has come within the timeout. */
  @Waits
  <T extends Record> Optional<T> read(Pattern<T> pattern, Duration timeout);

  /** Reads one tuple if there is one now. */
  @Waits
  <T extends Record> Optional<T> tryRead(Pattern<T> pattern);

  /** Reads so many copies, of one tuple or of several, waiting until there are enough. */
  @Waits
  <T extends Record> List<Copies<T>> read(Pattern<T> pattern, long copies);

  /**
   * Whether at least so many copies match now. If so, a later change is a conflict only if it
   * leaves fewer.
   */
  @Waits
  boolean tryRead(Pattern<?> pattern, long copies);

  /**
   * Reads all tuples that match now, which may be none. Any change to them before the commit is a
   * conflict.
   */
  @Waits
  <T extends Record> List<Copies<T>> readAll(Pattern<T> pattern);

  /**
   * Reads the first tuples that match now, in an order, each with all its copies. There are fewer
   * than the limit only if no more match. A change before the commit is a conflict only if it
   * changes this list.
   *
   * <pre>{@code
   * flow.readFirst(ORDERS.at(buyer).descending(Order::placed), 50)
   * }</pre>
   */
  @Waits
  <T extends Record> List<Copies<T>> readFirst(Ordered<T> tuples, int limit);

  /**
   * Reads the first tuples under all keys, in the snapshot of a {@linkplain Workflow#readOnly
   * read-only} workflow. There are fewer than the limit only if no more match.
   *
   * @throws IllegalStateException in any other workflow, which can use {@link #peekFirst}
   */
  @Waits
  <T extends Record> List<Keyed<T>> readFirst(EveryKey<T> tuples, int limit);

  /** How many copies match. Any change to them is a conflict, so prefer a counted read. */
  @Waits
  long count(Pattern<?> pattern);

  /**
   * Looks at one tuple that matches now, without binding the workflow to it. It never waits for a
   * tuple and does not depend on it, so no later change rewinds the workflow. What it saw is
   * recorded, and this branch sees the same again after a rewind, a migration or a failover, unless
   * the workflow has made a new call first.
   *
   * <p>It sees what a client would: every acknowledged commit, and none of this workflow's staged
   * puts and takes. On a private channel it is the same as {@link #tryRead(Pattern)}. To depend on
   * the tuple after all, call {@code tryRead(channel.exactly(tuple))}.
   */
  @Waits
  <T extends Record> Optional<T> peek(Pattern<T> pattern);

  /**
   * Like {@link #peek}, for the first tuples under all keys. They are from one snapshot, and there
   * are fewer than the limit only if no more matched in it. To depend on one, read or take it at
   * its key. A tuple that arrives later never rewinds the workflow, so an empty list does not prove
   * that a value is still unused at the commit.
   *
   * <p>Another workflow may change or remove a tuple after the peek, so do not wait for exactly the
   * one that was seen:
   *
   * <pre>{@code
   * for (var found : flow.peekFirst(ORDERS.everyKey().where(Order::ref, ref), 1)) {
   *   Optional<Order> order = flow.tryTake(ORDERS.at(found.key()).where(Order::ref, ref));
   * }
   * }</pre>
   */
  @Waits
  <T extends Record> List<Keyed<T>> peekFirst(EveryKey<T> tuples, int limit);

  /** Waits for a join or a choice. */
  @Waits
  Matched await(Match match);

  /** Waits for a join or a choice, or returns empty if it has not matched within the timeout. */
  @Waits
  Optional<Matched> await(Match match, Duration timeout);

  /** Makes a join or a choice if it matches now. Otherwise it takes nothing. */
  @Waits
  Optional<Matched> tryMatch(Match match);

  // Branches. One that returns first waits for those of its own that nobody has joined, and fails
  // if one of them has failed.

  /**
   * Starts a branch that returns a result. The branch must use the flow that it is given, not this
   * one.
   */
  <T> Fork<T> fork(Fork.Task<T> task);

  /** Starts a branch that returns nothing. */
  Fork<Void> spawn(Fork.Action action);

  /** Starts one branch for each item. */
  <I, T> Forks<T> forkEach(Iterable<I> items, Fork.Each<I, T> task);

  // The outside world.

  /**
   * Calls a service and waits for its answer, on no thread.
   *
   * @throws CallFailed if there is no usable answer
   */
  @Waits
  <Q extends Record, A extends Record> A call(Operation<Q, A> operation, Q request);

  /**
   * Suspends this branch for at least this long, on no thread. The timer outlasts restarts and
   * failovers.
   */
  @Waits
  void sleep(Duration duration);

  /**
   * The time when this line first ran, also after a failover. After a rewind it is read anew if
   * something different has reached this branch before it.
   */
  @Waits
  Instant now();

  /**
   * An unguessable number from 0 to below {@code bound}, the same whenever this line runs again. It
   * follows from the branch's place among the forks and its count of draws, so a rewind that
   * changes those changes it.
   */
  long random(long bound);

  /**
   * Lets new code take over workflows that have already done something the old way. It is false
   * where a workflow had passed this place before it was migrated, and otherwise true:
   *
   * <pre>{@code
   * if (flow.patched("screening")) {
   *   flow.call(SCREEN, buyer);
   * }
   * }</pre>
   *
   * <p>Each pass has its own answer, so a loop can get false and later true. A rewind or a later
   * migration changes no answer. Give each place its own name, and keep the answer in a variable if
   * two places must agree.
   *
   * @param name of the same form as a workflow's id
   */
  boolean patched(String name);

  // Reports. They are what the workflow says about itself, and promise no commit. No workflow can
  // read them, and new code may report otherwise.

  /**
   * Shows this as {@code progress} in the workflow's status, from its next wait until it publishes
   * something else or ends.
   */
  void publish(Record progress);

  /**
   * Lets clients find the workflow by this name and value, in place of any value that this branch
   * has given the name before. A label goes when its branch ends or is cancelled. Those of the
   * workflow's first branch stay with its outcome.
   */
  void label(String name, String value);

  /** Like {@link #label}, with any number of values. */
  void labels(String name, Iterable<String> values);

  /** Removes this branch's labels of this name. */
  void unlabel(String name);

  // Messages.

  /** Takes the mailbox's next message, waiting for as long as there is none. */
  @Waits
  <I extends Record, O extends Record> Message<I, O> receive(Mailbox<I, O> mailbox);

  /** Takes the next message, or returns empty if none has come within the timeout. */
  @Waits
  <I extends Record, O extends Record> Optional<Message<I, O>> receive(
      Mailbox<I, O> mailbox, Duration timeout);

  /**
   * Answers a message, and waits until that is durable. The response counts as a call with side
   * effects: a rewound workflow must give the same one, or it is paused. So keep data from matches
   * out of the response.
   */
  @Waits
  <O extends Record> void reply(Message<?, O> message, O reply);

  /** Answers a message with a refusal, which also counts as a call with side effects. */
  @Waits
  void refuse(Message<?, ?> message, String reason);

  // The end.

  /**
   * Stages an idempotent call, which is made if and when the workflow commits. Its answer is
   * dropped.
   */
  <Q extends Record> void callAfterCommit(Operation<Q, ?> operation, Q request);

  /**
   * Stages a call that {@linkplain Operation#prepares(String, String) prepares}. It is made after
   * the workflow has returned, so its service locks nothing while the workflow waits. A no aborts
   * the workflow as {@code vetoed}. With no answer in the operation's timeout, or else in 30 s, it
   * is paused as {@code no-vote}. A workflow may stage one for each service, and the answer is
   * dropped.
   */
  <Q extends Record> void atCommit(Operation<Q, ?> operation, Q request);

  /**
   * Stages the start of another workflow of this program. It runs the latest deploy of its type,
   * unless that refuses the input.
   *
   * @return the id that it will have
   */
  String startAfterCommit(String type, Record input);

  /**
   * The same under an id of your choice. If a workflow with that id, type and input exists, it is
   * the child. If another request has the id, the child gets a random one, and is paused as {@code
   * id-taken}.
   */
  void startAfterCommit(String id, String type, Record input);

  /**
   * Ends the whole workflow at once, from any branch, and leaves nothing. It never returns: write
   * {@code throw flow.abort("sold-out")}, so that the compiler knows.
   */
  RuntimeException abort(String reason);
}
