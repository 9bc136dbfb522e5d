package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Continuation;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Step;
import dev.fermata.continuations.runtime.Thrown;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.GivenFailure;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.journal.SavedChannels;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.core.workflow.format.SeriesKeys;
import dev.fermata.core.workflow.matching.OwnChannels;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one branch at a time, from one wait to the next, and holds all the state that a checkpoint
 * saves. {@link RunningFlow} calls in from the program's side, and {@link BranchScheduler} decides
 * whose wait ends next.
 */
public final class Interpreter {
  record Saved(
      Tree.Saved tree,
      Queues.Saved queues,
      SavedChannels channels,
      ChannelTypes channelTypes,
      long privateChannels,
      int readsInARow,
      long observedBytes,
      long computeUnits) {}

  /** What a checkpoint holds for the {@link Ledger}, and for those that serve it. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
  record Bookkeeping(
      long[] used,
      long[] outOfOrder,
      long[] taken,
      ByteString lastAnswer,
      Pasts.Saved pasts,
      Inputs.Saved inputs,
      Outputs.Saved outputs,
      Mailroom.Saved mail) {}

  private final Program program;
  private final Start start;
  private final OwnChannels channels;
  private final KnownCalls calls;
  private final Names names;
  private final Ledger ledger;
  private final Pasts pasts;
  private final Inputs inputs;
  private final Outputs outputs;
  private final Conversation conversation;
  private final EarlierTakes earlierTakes;
  private final Queues queues;
  private final Tree tree;
  private final Reporter reporter;
  private final JournalTail journal;
  private final Mailroom mailroom;
  private final Receipts receipts = new Receipts(this);
  private final Peeks peeks;
  private final MalformedTuples malformed;
  private final RecentChannels recentChannels;
  private final Reservations reservations;
  private final CallBuilder callBuilder;
  private ChannelTypes channelTypes = new ChannelTypes();
  private long privateChannels;
  private long computeUnits;
  private @Nullable Branch running;

  private @Nullable Branch returnedRoot;

  /** The key of the last call, timer or message that was delivered. */
  ByteString lastAnswer = ByteString.EMPTY;

  /** Whether tuples may have piled up for it, as they may once its first slice is over. */
  boolean hasWaited;

  /** When the latest tuple came that {@link Arrivals} has chosen since the last drain. */
  Position latestTuple = Position.getDefaultInstance();

  /** Whether a wait has timed out since the last drain, so that the next check may undo that. */
  boolean hasNewTimeout;

  /** Whether all branches have waited at once since the load or the rewind. */
  boolean hasRested;

  /** The blocked matches have read again since a tuple of this position was seen. */
  Position seenUpTo = Position.getDefaultInstance();

  private @Nullable ForgottenQuestions forgotten;
  private @Nullable Patches patches;

  /** How many reads of the space have been journaled since the last answer. */
  int readsInARow;

  /** How many reads since the load or the rewind have made such a row overlong. Not saved. */
  int readsToCatchUp;

  /** How many bytes of the journal are findings from the space. */
  long observedBytes;

  /** On trial, the given-up calls that the program was told were lost, after the journal's end. */
  final List<Intent> lostCalls = new ArrayList<>(0);

  /** The keyed calls whose failures the program has got since the last drain. Not saved. */
  final List<GivenFailure> givenFailures = new ArrayList<>(0);

  /** Hears the exception and the number of each branch whose failure nobody awaits. */
  ObjIntConsumer<String> failureListener = (_, _) -> {};

  public Interpreter(
      Program program,
      Start start,
      KnownCalls calls,
      JournalTail journal,
      Conversation.Inherited inherited) {
    this.program = program;
    this.start = start;
    channels = new OwnChannels(start.getWorkflow(), program.isReadOnly(start.getType()));
    malformed = new MalformedTuples();
    recentChannels = new RecentChannels(namespace());
    callBuilder = new CallBuilder(namespace());
    this.calls = calls;
    names = new Names(journal, start.getSecret());
    inputs = new Inputs(journal);
    conversation = new Conversation(this, journal, inherited);
    outputs = new Outputs(start.getSecret(), conversation::noteOutput);
    ledger = new Ledger(calls, journal, names, start.getSecret());
    pasts = new Pasts(calls);
    reservations = new Reservations(this, calls, journal, start.getSecret());
    this.journal = journal;
    mailroom = new Mailroom(this, calls);
    peeks = new Peeks(this, calls, journal);
    earlierTakes = new EarlierTakes(calls, channels, start.getSecret());
    channels.pageCache().prefer(earlierTakes::of);
    queues = new Queues(calls, ledger, inputs);
    tree = new Tree(channels, queues, pasts);
    reporter = new Reporter(tree, outputs);
    calls.deliverable().holdBack(conversation.oldCalls::heldBack);
  }

  public Reporter reporter() {
    return reporter;
  }

  public Program program() {
    return program;
  }

  Start start() {
    return start;
  }

  /** It comes from the id, and never from the JAR. */
  public Namespace namespace() {
    return Namespace.of(start.getWorkflow());
  }

  public OwnChannels channels() {
    return channels;
  }

  RecentChannels recentChannels() {
    return recentChannels;
  }

  public Reservations reservations() {
    return reservations;
  }

  CallBuilder callBuilder() {
    return callBuilder;
  }

  MalformedTuples malformed() {
    return malformed;
  }

  ChannelTypes channelTypes() {
    return channelTypes;
  }

  /** What the root has returned, as JSON. */
  public ByteString result(Branch root) {
    var result = root.outcome instanceof Reply.Value(var value) ? value : null;
    var type = program.resultType(start.getType());
    return receipts.during(
        () -> Frames.metered(() -> Requests.message(Encoder.encode(result, type))));
  }

  /** Returns the changes that a commit would make. */
  public List<Delta> deltas() {
    return carriedFields().deltas();
  }

  CarriedFields carriedFields() {
    return new CarriedFields(channels, channelTypes, start().getInput());
  }

  Queues queues() {
    return queues;
  }

  Names names() {
    return names;
  }

  Ledger ledger() {
    return ledger;
  }

  boolean isReplaying() {
    return journal.expected() != null;
  }

  /** Returns what later runs must know of a call or timer that is about to leave. */
  CallFacts factsOfNew(Branch branch, Intent call) {
    boolean hasOldCalls = conversation.oldCalls.exist();
    return ledger.factsOfNew(branch, call, lastAnswer, hasOldCalls).build();
  }

  ForgottenQuestions forgotten() {
    forgotten = forgotten == null ? new ForgottenQuestions(calls, start.getSecret()) : forgotten;
    return forgotten;
  }

  public Patches patches() {
    patches = patches == null ? new Patches(this, journal) : patches;
    return patches;
  }

  public KnownCalls calls() {
    return calls;
  }

  public Mailroom mailroom() {
    return mailroom;
  }

  Receipts receipts() {
    return receipts;
  }

  Peeks peeks() {
    return peeks;
  }

  Pasts pasts() {
    return pasts;
  }

  public Conversation conversation() {
    return conversation;
  }

  EarlierTakes earlierTakes() {
    return earlierTakes;
  }

  public Inputs inputs() {
    return inputs;
  }

  public Outputs outputs() {
    return outputs;
  }

  public Tree tree() {
    return tree;
  }

  /** Returns how many units of computation the workflow has used. */
  long computeUnits() {
    return computeUnits;
  }

  /** The root, once it has returned and all its branches are joined. */
  public @Nullable Branch returnedRoot() {
    return returnedRoot;
  }

  /** Runs a branch until it waits again or ends. With no reply, it runs from its start. */
  void run(Branch branch, @Nullable Reply reply) {
    var routine = Objects.requireNonNull(branch.routine);
    branch.waitingFor = null;
    running = branch;
    ledger.notes.stepBegins(branch, reply);
    var frames = Frames.current();
    long spentBefore = frames.spent();
    var step = receipts.during(() -> reply == null ? routine.start() : routine.resume(reply));
    running = null;
    computeUnits += (frames.spent() - spentBefore) / Budget.FUEL_PER_COMPUTE_UNIT;
    Budget.COMPUTATION.check(computeUnits, branch);
    switch (step) {
      case Step.Suspended _ -> {
        queues.makeReady(branch);
      }
      case Step.Returned(var value) when branch.firstChild == null ->
          end(branch, new Reply.Value(value));
      case Step.Returned(var value) -> {
        branch.waitingFor = new Wait.Closing(new Reply.Value(value));
        queues.makeReady(branch);
      }
      case Step.Threw(var exception)
          when reply instanceof Reply.Failure given && given.exception() == exception ->
          end(branch, given);
      case Step.Threw(var exception) ->
          end(branch, new Reply.Failure(exception, Location.of(exception).toString()));
      case Step.Halted(var halt) -> throw Stop.of(halt);
    }
    ledger.notes.stepEnds(this, branch);
  }

  void end(Branch branch, Reply outcome) {
    boolean root = branch.parentNumber == Branch.NO_PARENT;
    switch (outcome) {
      case Reply.Value result -> {
        tree.succeed(branch, result);
        returnedRoot = root ? branch : null;
      }
      case Reply.Failure(var exception, var where) when root ->
          throw Stop.unhandled(exception, where);
      case Reply.Failure failure -> {
        if (!branch.isFailureAwaited(failure.exception())) {
          // A replay describes it too, since that runs the program's code.
          var text = failure.where() + ": " + Thrown.describe(failure.exception());
          failureListener.accept(text, branch.number());
        }
        tree.fail(branch, failure);
      }
      case Reply.Cancelled _ -> throw new IllegalStateException("only others cancel a branch");
    }
  }

  // Returns the branch that is running.

  Branch running() {
    if (running == null) {
      throw new IllegalStateException("A flow can be used only by a branch that is running.");
    }
    return running;
  }

  void cancel(List<Branch> members) {
    tree.cancel(members, running());
  }

  /** Suspends the running branch as soon as the API method that it called returns. */
  @SuppressWarnings("TypeParameterUnusedInFormals") // The program never sees this return value.
  <T> T suspend(Wait wait) {
    await(wait);
    return Continuation.suspend();
  }

  void await(Wait wait) {
    running().waitingFor = wait;
  }

  void put(ChannelId channel, boolean shared, ByteString tuple, long copies) {
    channels.put(running().number(), channel, shared, tuple, copies);
    Budget.TUPLE_BYTES.check(channels.sizeBytes());
    pasts.changed(channel, running());
    if (shared) {
      queues.signalStaged(channel);
    } else {
      queues.signalPrivatePut(channel);
    }
  }

  /**
   * @param kind the interface that {@code task} implements
   */
  Branch fork(Class<?> kind, Object task, @Nullable Object... arguments) {
    var continuation = program.entryOf(kind).startOn(Objects.requireNonNull(task), arguments);
    return tree.fork(running(), new Routine.Code(continuation));
  }

  <T extends @Nullable Object> T copy(T value) {
    return receipts.during(() -> Checkpoints.copy(this, value));
  }

  ByteString nextKey(String purpose, ByteString request) {
    return nextKey(running(), purpose, request);
  }

  ByteString nextKey(Branch branch, String purpose, ByteString request) {
    return own(Keys.next(SeriesKeys.seed(start), branch, purpose, request));
  }

  /** Finishes the call that the {@link #callBuilder} has begun. */
  Intent withKey(String purpose, Intent.Builder call) {
    return callBuilder.finish(nextKey(purpose, call));
  }

  ByteString nextKey(String purpose, Intent.Builder call) {
    return own(Keys.next(SeriesKeys.seed(start), running(), purpose, call));
  }

  private ByteString own(ByteString key) {
    return names.untaken(SeriesKeys.own(start, key));
  }

  /** Returns the key for a reading of the clock, or for a random number. */
  ByteString nextDraw(String purpose) {
    return names.draw(
        running(), Keys.next(start.getSecret(), running(), purpose, ByteString.EMPTY));
  }

  long nextPrivateChannel() {
    return ++privateChannels;
  }

  Saved save() {
    return new Saved(
        tree.save(),
        queues.save(tree.branches()),
        channels.save(),
        channelTypes,
        privateChannels,
        readsInARow,
        observedBytes,
        computeUnits);
  }

  Bookkeeping saveBookkeeping() {
    return new Bookkeeping(
        calls.save(),
        ledger.save(),
        names.save(),
        lastAnswer,
        pasts.save(),
        inputs.save(),
        outputs.save(),
        mailroom.save());
  }

  void restore(Saved saved, Bookkeeping books) {
    calls.restore(books.used());
    ledger.restore(books.outOfOrder());
    names.restore(books.taken());
    pasts.restore(books.pasts());
    inputs.restore(books.inputs());
    outputs.restore(books.outputs());
    mailroom.restore(books.mail());
    tree.restore(saved.tree());
    queues.restore(saved.queues());

    lastAnswer = books.lastAnswer();
    channels.restore(saved.channels());
    channelTypes = saved.channelTypes();
    privateChannels = saved.privateChannels();
    readsInARow = saved.readsInARow();
    observedBytes = saved.observedBytes();
    computeUnits = saved.computeUnits();
  }

  // A program can call equals, hashCode and toString through its flow, so they are deterministic.

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  @Override
  public String toString() {
    return Namespace.localName(start.getWorkflow());
  }
}
