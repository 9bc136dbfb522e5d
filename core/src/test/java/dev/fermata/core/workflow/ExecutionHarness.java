package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Checkpoint;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.schema.Ruling;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Events;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The least that an execution needs around it: a home, a space, and services that echo. */
public final class ExecutionHarness {
  record Nothing() {}

  private static final int MAX_APPEND_BYTES = 12 << 20;

  /** Calls are answered before timers, and short timers before long ones. */
  private static final Comparator<Intent> SOONEST =
      Comparator.comparing(
              (Intent intent) ->
                  intent.getKind() == Intent.Kind.TIMER || intent.getOperation().equals("never"))
          .thenComparingLong(Intent::getTimeoutMillis)
          .thenComparing(Intent::getCall, ByteString.unsignedLexicographicalComparator());

  final FakeSpace space;
  final List<Intent> sent = new ArrayList<>();
  final List<Checkpoint> checkpoints = new ArrayList<>();
  final List<String> warnings = new ArrayList<>();
  final Map<ByteString, Intent> open = new LinkedHashMap<>();
  Execution execution;
  Consumer<Progress> afterDrain = _ -> {};
  long wallMillis = 1_000;

  /** That of the last review. */
  Ruling ruling = Ruling.getDefaultInstance();

  private final Program program;
  private final Start start;
  private final List<Segment> segments = new ArrayList<>();
  private final Map<ByteString, Answer> answers = new LinkedHashMap<>();
  private final Map<ByteString, CallFacts> facts = new LinkedHashMap<>();
  private @Nullable ConversationState conversation;
  private long length;

  public ExecutionHarness(Program program, String type, FakeSpace space) {
    this(program, type, new Nothing(), space);
  }

  ExecutionHarness(Program program, String type, Object input, FakeSpace space) {
    this(program, History.newBuilder().setStart(start(type, input)).build(), space);
  }

  public ExecutionHarness(Program program, History history, FakeSpace space) {
    this.program = program;
    this.space = space;
    start = history.getStart();
    length = history.getUntil();
    conversation = history.hasConversation() ? history.getConversation() : null;
    segments.addAll(history.getSegmentsList());
    history.getAnswersList().forEach(answer -> answers.put(answer.getCall(), answer));
    history.getFactsList().forEach(each -> facts.put(each.getCall(), each));
    execution = Execution.resume(program, history);
  }

  public static Program load(Class<?>... classes) {
    try {
      return Program.load(Program.pack(List.of(classes)));
    } catch (Program.Refused refused) {
      throw new AssertionError(refused);
    }
  }

  private static Start start(String type, Object input) {
    return Start.newBuilder()
        .setWorkflow("w1")
        .setType(type)
        .setEncoding(Encoder.VERSION)
        .setInput(Encoder.encode(input))
        .setSecret(ByteString.copyFromUtf8("sixteen bytes..."))
        .build();
  }

  /** Runs until every branch waits, or the workflow ends. */
  Pause settle() {
    while (true) {
      var pause = execution.run(wallMillis);
      if (pause instanceof Pause.Reading reading) {
        var find = reading.find();
        execution.found(space.find(find));
        continue;
      }
      store(execution.drain());
      if (!(pause instanceof Pause.Yielded)) {
        return pause;
      }
    }
  }

  /** Appends the next event as at the end of a slice, and moves to another worker. */
  void reloadAfterOneEvent() {
    while (execution.run(wallMillis, () -> execution.journal().position() > length)
        instanceof Pause.Reading reading) {
      execution.found(space.find(reading.find()));
    }
    store(execution.drain());
    execution = Execution.resume(program, history());
  }

  /** Answers one call after another until the workflow ends. */
  Ending finish() {
    while (true) {
      switch (settle()) {
        case Pause.Returned returned -> {
          return returned.ending();
        }
        case Pause.Aborted aborted -> {
          return aborted.ending();
        }
        default -> answer(open.values().stream().min(SOONEST).orElseThrow());
      }
    }
  }

  public String result() {
    var ending = finish();
    return ending.getCommitted()
        ? ending.getResult().toStringUtf8()
        : ending.getReason() + ": " + ending.getDetail();
  }

  void answer(Intent intent) {
    var answer = Answer.newBuilder().setCall(intent.getCall());
    switch (intent.getOperation()) {
      case "", "never" -> answer.setKind(Answer.Kind.TIMED_OUT);
      case "fail" -> answer.setKind(Answer.Kind.FAILED).setStatus(503);
      default -> answer.setBody(intent.getRequest());
    }
    deliver(answer.build());
  }

  void cancelOpenCalls() {
    List.copyOf(open.keySet()).forEach(this::cancel);
  }

  /** Does what a worker does about stale claims, and says whether there were any. */
  boolean rewindIfStale() {
    var stale = execution.claims().stream().filter(claim -> !space.holds(claim)).toList();
    if (stale.isEmpty()) {
      return false;
    }
    long event = execution.firstEventBehind(stale);
    if (event >= execution.reviewBefore()) {
      retry(event, RetryTerms.getDefaultInstance());
      return true;
    }
    ruling = review(stale, event);
    switch (ruling.getKindCase()) {
      case RETRY -> retry(ruling.getRetry().getEvent(), ruling.getRetry().getTerms());
      case ADOPT -> replaceJournal(ruling.getAdopt());
      case ABORT -> replaceJournal(ruling.getAbort().getProgress());
      case PAUSE -> replaceJournal(ruling.getPause().getProgress());
      case GO_ON, BLOCKED, RELOAD, KIND_NOT_SET -> {}
    }
    return true;
  }

  private Ruling review(List<Claim> stale, long event) {
    var request =
        Review.requestFor(
            stale, execution::firstEventBehind, execution.unsent(), execution.hasEnded());
    var review =
        new Review(program, history(event, request.getUnsent().getSegment().getFrom()), request);
    for (long millis = wallMillis; ; millis++) { // Each read takes time.
      switch (review.run(millis, () -> false)) {
        case Pause.Reading reading -> review.found(space.find(reading.find()));
        case Pause.Ruled(var decided) -> {
          return decided;
        }
        default -> throw new AssertionError("a review only reads and rules");
      }
    }
  }

  private void retry(long event, RetryTerms terms) {
    var rewound = execution.rewind(event, terms);
    execution =
        rewound != null
            ? rewound
            : Execution.resume(
                program, history(event, event).toBuilder().setRetryTerms(terms).build());
  }

  private void replaceJournal(Progress progress) {
    store(progress);
    execution = Execution.resume(program, history());
  }

  History history() {
    return history(length, length);
  }

  /** The journal up to an event, from the last checkpoint that is not after {@code latest}. */
  public History history(long latest, long until) {
    var history = History.newBuilder().setStart(start).setUntil(until);
    checkpoints.stream().filter(each -> each.getAt() <= latest).forEach(history::setCheckpoint);
    segments.stream()
        .filter(segment -> segment.getFrom() + segment.getCount() > history.getCheckpoint().getAt())
        .forEach(history::addSegments);
    history.addAllFacts(facts.values());
    if (conversation != null) {
      history.setConversation(conversation);
    }
    return history.addAllAnswers(answers.values()).addAllOpenCalls(open.keySet()).build();
  }

  public long length() {
    return length;
  }

  /** Without the times of its events, which no replay depends on. */
  ByteString journal() {
    try {
      var events =
          Events.parseFrom(ByteString.copyFrom(segments.stream().map(Segment::getEvents).toList()))
              .toBuilder();
      events.getEventsBuilderList().forEach(Event.Builder::clearRecordedWallMillis);
      return events.build().toByteString();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  private void store(Progress progress) {
    assertThat(progress.getSerializedSize()).isLessThan(MAX_APPEND_BYTES);
    var segment = progress.getSegment();
    segments.removeIf(old -> old.getFrom() >= segment.getFrom());
    segments.replaceAll(
        old ->
            old.toBuilder()
                .setCount((int) Math.min(old.getCount(), segment.getFrom() - old.getFrom()))
                .build());
    checkpoints.removeIf(checkpoint -> checkpoint.getAt() > segment.getFrom());
    segments.add(segment);
    length = segment.getFrom() + segment.getCount();
    if (progress.hasConversation()) {
      conversation = progress.getConversation();
    }
    if (progress.hasCheckpoint()) {
      checkpoints.add(progress.getCheckpoint());
    }
    if (!progress.getWarning().isEmpty()) {
      warnings.add(progress.getWarning());
    }
    progress.getIntentsList().forEach(this::record);
    progress.getFactsList().forEach(each -> facts.put(each.getCall(), each));
    progress.getCancelsList().forEach(this::cancel);
    afterDrain.accept(progress);
  }

  private void cancel(ByteString call) {
    deliver(Answer.newBuilder().setCall(call).setKind(Answer.Kind.CANCELLED).build());
  }

  private void record(Intent intent) {
    if (!Keys.isLasting(intent.getCall())) { // Those are the memos of waivers.
      sent.add(intent);
    }
    answers.remove(intent.getCall());
    if (intent.getKind() == Intent.Kind.MEMO) {
      deliver(Answer.newBuilder().setCall(intent.getCall()).setBody(intent.getRequest()).build());
    } else {
      open.put(intent.getCall(), intent);
    }
  }

  void deliver(Answer answer) {
    open.remove(answer.getCall());
    answers.putIfAbsent(answer.getCall(), answer);
    execution.answer(answer);
  }
}
