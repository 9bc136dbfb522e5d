package dev.fermata.node.calls;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Repeat;
import dev.fermata.core.service.Compression;
import dev.fermata.core.service.DeclaredCharsets;
import dev.fermata.core.service.Responses;
import dev.fermata.core.service.Retries;
import dev.fermata.core.tuple.Limits;
import dev.fermata.node.loop.LaneLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One attempt at a call, from when it is queued for a connection until its single result. */
final class PendingCall {
  static final int MAX_ANSWER_BYTES = Limits.MAX_BODY_BYTES;

  private static final String DISK_FAILED = "the node's disk could not hold its answer: ";

  private static final int MAX_OFFERS = 8;
  private static final int BAD_REQUEST = 400;

  /** A call that unblocks others has room of its own, since those may hold all of theirs. */
  private record Claimant(String service, boolean unblocks) {}

  final Post post;

  /** Null unless it was given to {@link CallTransport#repeat}. */
  final @Nullable Repeat repeat;

  final RequestHeaders requestHeaders;

  /** Set before the call is sent, if its service uses OAuth. */
  @Nullable String accessToken;

  private final LaneLoop loop;
  private final ArrivedAnswers.Holder holder;
  private final String call;
  private final boolean readsHeaders;
  private final Consumer<Result> then;
  private final long giveUpAtMillis;
  private final long staleAtMillis;

  /** The recorded headers, and then the body. */
  private final AnswerGate.Buffer answer;

  private int headerBytes;
  private int status;
  private boolean compressed;
  private boolean sent;
  private int refusals;
  private boolean over;
  private boolean reported;

  /** Timeouts count from {@code decidedAtMillis}, when the core asked for the call to be sent. */
  PendingCall(
      Post post,
      @Nullable Repeat repeat,
      long decidedAtMillis,
      RequestHeaders requestHeaders,
      LaneLoop loop,
      AnswerGate gate,
      Consumer<Result> then) {
    this.post = post;
    this.repeat = repeat;
    this.requestHeaders = requestHeaders;
    this.loop = loop;
    this.answer = gate.newBuffer(post.service());
    this.holder = gate.holder;
    this.call = post.call();
    this.readsHeaders = post.http().getReadsHeaders();
    this.then = then;
    this.giveUpAtMillis =
        post.timeoutMillis() == 0 ? Long.MAX_VALUE : decidedAtMillis + post.timeoutMillis();
    this.staleAtMillis =
        repeat != null || post.perishable()
            ? decidedAtMillis + CallTransport.FRESH_MILLIS
            : Long.MAX_VALUE;
  }

  boolean isHead() {
    return post.method().equals("HEAD");
  }

  /** Must succeed before the call is sent, since its service may then answer at any time. */
  boolean reserveRoom() {
    return answer.reserve(new Claimant(post.service(), post.http().getUnblocks()));
  }

  boolean isStale() {
    return loop.millis() > staleAtMillis;
  }

  /** Appends a chunk to the body. Returns false, and ends the call, if no more is wanted. */
  boolean take(ByteBuf chunk) {
    if (Responses.isTooLarge(answer.size() - headerBytes + chunk.readableBytes())) {
      answered(_ -> true);
    } else if (chunk.isReadable()) {
      hold(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
    }
    return !over;
  }

  private void hold(ByteString bytes) {
    try {
      if (!over) {
        answer.append(bytes);
      }
    } catch (IOException e) {
      fail(DISK_FAILED + e.getMessage());
    }
  }

  /** Whether the answer has just grown so large that the rest must {@link #awaitSpace}. */
  boolean needsSpace() {
    return !over && answer.needsSpace();
  }

  void awaitSpace(Runnable readOn) {
    answer.awaitSpace(readOn);
  }

  /** Records the status, and the headers if the call failed or the program reads them. */
  void begin(
      int status,
      @Nullable CharSequence type,
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> all) {
    this.status = status;
    compressed = isCompressed(all);
    boolean wanted = !Retries.isSuccess(status) || readsHeaders;
    var headers = wanted ? recordable(all) : typeWithCharset(type);
    if (!headers.isEmpty()) {
      hold(Answer.newBuilder().addAllHeaders(headers).build().toByteString());
      headerBytes = answer.size();
    }
  }

  private static List<HttpHeader> recordable(
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> all) {
    var kept = new ArrayList<HttpHeader>();
    for (var header : all) {
      var name = header.getKey().toString().toLowerCase(Locale.ROOT);
      if (Responses.isRecorded(name)) {
        kept.add(
            HttpHeader.newBuilder().setName(name).setValue(header.getValue().toString()).build());
      }
    }
    return kept;
  }

  private static boolean isCompressed(
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> all) {
    for (var header : all) {
      if (AsciiString.contentEqualsIgnoreCase(header.getKey(), "content-encoding")
          && Compression.isNamedBy(header.getValue())) {
        return true;
      }
    }
    return false;
  }

  private static List<HttpHeader> typeWithCharset(@Nullable CharSequence type) {
    if (type == null || DeclaredCharsets.of(type).isEmpty()) {
      return List.of();
    }
    var header = HttpHeader.newBuilder().setName(DeclaredCharsets.CONTENT_TYPE);
    return List.of(header.setValue(type.toString()).build());
  }

  /** The body has ended. Its result may wait, but the call can no longer fail or time out. */
  void answered(Predicate<ByteString> mayBeCut) {
    if (over) {
      return;
    }
    over = true;
    var hold = holder.hold(call);
    answer.awaitPassage(() -> report(response(mayBeCut), hold));
  }

  private Result response(Predicate<ByteString> mayBeCut) {
    try {
      var bytes = answer.read();
      var body = bytes.substring(headerBytes);
      List<HttpHeader> headers =
          headerBytes == 0
              ? List.of()
              : Answer.parseFrom(bytes.substring(0, headerBytes)).getHeadersList();
      boolean isInDoubt = mayBeCut.test(body) || (compressed && !body.isEmpty());
      return new Responded(status, body, headers, isInDoubt, false);
    } catch (IOException e) {
      return new Broken(DISK_FAILED + e.getMessage());
    }
  }

  /** Marks the call as sent. After this, a failure cannot claim that the request never arrived. */
  void markSent() {
    sent = true;
  }

  /** Marks a declined call as unsent, and returns whether to offer it again at once. */
  boolean takeBack() {
    sent = false;
    return ++refusals < MAX_OFFERS;
  }

  /**
   * Fails the call if it has timed out, or has been taken back. Returns whether the call is over.
   */
  boolean expire(long nowMillis) {
    if (nowMillis >= giveUpAtMillis) {
      finish(timedOut());
    } else if (isGivenUp()) {
      fail("its workflow no longer waits for it");
    }
    return over;
  }

  /**
   * The same for a call that waits because this node is short of room or sockets. It goes back to
   * its home as stale, which is no failure of its service.
   */
  boolean expireForShortage(long nowMillis) {
    if (nowMillis >= giveUpAtMillis) {
      failAsStale();
    }
    return expire(nowMillis);
  }

  boolean isGivenUp() {
    return post.takenBack().getAsBoolean();
  }

  private Broken timedOut() {
    return new Broken("no response within " + post.timeoutMillis() + " ms", !sent);
  }

  void failAsStale() {
    finish(Broken.STALE);
  }

  /** Ends the call as its service would, since no later attempt could send it either. */
  void failAsMalformed(String why) {
    finish(new Responded(BAD_REQUEST, ByteString.copyFromUtf8("The call cannot be sent: " + why)));
  }

  void fail(String why) {
    finish(new Broken(why, !sent));
  }

  private void finish(Result result) {
    if (!over) {
      over = true;
      report(result, null);
    }
  }

  private void report(Result result, ArrivedAnswers.Holder.@Nullable Hold hold) {
    invariant(!reported, "the call %s got a second result", call);
    reported = true;
    answer.release();
    loop.soon(
        () -> {
          then.accept(result);
          if (hold != null) {
            hold.release();
          }
        });
  }
}
