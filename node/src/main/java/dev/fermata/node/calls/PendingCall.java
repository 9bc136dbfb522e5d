package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.service.Compression;
import dev.fermata.core.service.DeclaredCharsets;
import dev.fermata.core.service.Retries;
import dev.fermata.node.loop.LaneLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt at a call, from when it is queued for a connection until its single result. */
final class PendingCall {
  /** The same limit applies to an answer that is posted to a reply token. */
  static final int MAX_ANSWER_BYTES = 1 << 20;

  /** An answer counts as silent until it has filled another block of this size. */
  private static final int PROGRESS_BYTES = 1 << 10;

  private static final String NO_MEMORY = "the node had no memory for its answer";

  private static final int MAX_OFFERS = 8;
  private static final int BAD_REQUEST = 400;

  /** A call that waits longer than this is stale, since its answer may be recorded meanwhile. */
  private static final long FRESH_MILLIS = 1_000;

  /** The limit on recorded response headers. Beyond it, the largest headers are left out. */
  private static final int MAX_HEADER_BYTES = 8 << 10;

  /** Headers kept out of the journal: cookies are credentials, and the others are hop-by-hop. */
  private static final Set<String> UNRECORDED =
      Set.of("set-cookie", "connection", "keep-alive", "transfer-encoding");

  final Post post;
  final boolean repeat;
  final RequestHeaders requestHeaders;

  /** Set before the call is sent, if its service uses OAuth. */
  @Nullable String accessToken;

  private final LaneLoop loop;
  private final AnswerGate gate;
  private final Consumer<Result> then;
  private final long giveUpAtMillis;
  private final long staleAtMillis;
  private ByteString answer = ByteString.EMPTY;
  private List<HttpHeader> headers = List.of();
  private int status;
  private boolean compressed;
  private boolean sent;
  private int refusals;
  private boolean over;
  private boolean knownToGate;
  private boolean atGate;
  private int silentPolls;
  private int reservedBytes;
  private boolean narrow;

  /** Up to this size the answer needs no further charge. */
  private int coveredBytes = AnswerGate.UNCHARGED_BYTES;

  /** Timeouts count from {@code decidedAtMillis}, when the core asked for the call to be sent. */
  PendingCall(
      Post post,
      boolean repeat,
      long decidedAtMillis,
      RequestHeaders requestHeaders,
      LaneLoop loop,
      AnswerGate gate,
      Consumer<Result> then) {
    this.post = post;
    this.repeat = repeat;
    this.requestHeaders = requestHeaders;
    this.loop = loop;
    this.gate = gate;
    this.then = then;
    this.giveUpAtMillis =
        post.timeoutMillis() == 0 ? Long.MAX_VALUE : decidedAtMillis + post.timeoutMillis();
    this.staleAtMillis =
        repeat || post.perishable() ? decidedAtMillis + FRESH_MILLIS : Long.MAX_VALUE;
  }

  /** Takes over a reservation at the gate, until the call is over. */
  void setReserved(int bytes) {
    reservedBytes = bytes;
    coveredBytes = bytes;
  }

  /** The call goes over a narrow connection, where one more small read may come before it waits. */
  void setNarrow() {
    narrow = true;
    coveredBytes = 2 * AnswerGate.UNCHARGED_BYTES;
  }

  /** As much of the answer as has come. */
  ByteString body() {
    return answer;
  }

  boolean isHead() {
    return post.method().equals("HEAD");
  }

  boolean isStale() {
    return loop.millis() > staleAtMillis;
  }

  /**
   * Appends a chunk to the body. Returns false, and ends the call, if the body gets too large or
   * finds no room.
   */
  boolean take(ByteBuf chunk) {
    int bytes = answer.size() + chunk.readableBytes();
    if (bytes > MAX_ANSWER_BYTES) {
      finish(new Responded(status, answer, headers, true, false));
      return false;
    }
    if (bytes > coveredBytes && !over) {
      knownToGate = true;
      if (!gate.mayHold(this, bytes)) {
        fail(NO_MEMORY);
        return false;
      }
    }
    if (answer.size() % PROGRESS_BYTES + chunk.readableBytes() >= PROGRESS_BYTES) {
      silentPolls = 0;
    }
    answer = answer.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
    return true;
  }

  /** Whether the answer has just grown so large that the rest must {@link #awaitRoom}. */
  boolean needsRoom() {
    int free = narrow ? AnswerGate.UNCHARGED_BYTES - 1 : AnswerGate.FREE_BYTES;
    return !atGate && !over && answer.size() > free;
  }

  /** Lets an answer on a narrow connection go on like any other, if it needs and finds room. */
  boolean widen() {
    if (!narrow || !needsRoom()) {
      return false;
    }
    knownToGate = true;
    if (answer.size() <= AnswerGate.STREAM_BYTES && gate.mayWiden(this)) {
      narrow = false;
      coveredBytes = AnswerGate.STREAM_BYTES;
    }
    return !narrow;
  }

  /**
   * Counts one of the gate's polls, and returns how many there were since the answer made progress.
   */
  int countSilentPoll() {
    return ++silentPolls;
  }

  void awaitRoom(Runnable readOn) {
    atGate = true;
    knownToGate = true;
    gate.enter(
        this,
        () -> {
          if (!over) {
            readOn.run();
          }
        });
  }

  /** Records the status, and the headers if the call failed or the program reads them. */
  void begin(
      int status,
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> all) {
    this.status = status;
    compressed = isCompressed(all);
    if (Retries.isSuccess(status) && !post.http().getReadsHeaders()) {
      headers = typeWithCharset(all);
      return;
    }
    var kept = new ArrayList<HttpHeader>();
    for (var header : all) {
      var name = header.getKey().toString().toLowerCase(Locale.ROOT);
      if (!name.startsWith(":") && !UNRECORDED.contains(name)) {
        kept.add(
            HttpHeader.newBuilder().setName(name).setValue(header.getValue().toString()).build());
      }
    }
    int bytes = kept.stream().mapToInt(HttpHeader::getSerializedSize).sum();
    if (bytes > MAX_HEADER_BYTES) {
      kept.sort(Comparator.comparingInt(HttpHeader::getSerializedSize));
      while (bytes > MAX_HEADER_BYTES) {
        bytes -= kept.removeLast().getSerializedSize();
      }
    }
    headers = kept;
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

  private static List<HttpHeader> typeWithCharset(
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> all) {
    for (var header : all) {
      if (AsciiString.contentEqualsIgnoreCase(header.getKey(), DeclaredCharsets.CONTENT_TYPE)) {
        var charset = DeclaredCharsets.of(header.getValue());
        if (!charset.isEmpty()) {
          var type = HttpHeader.newBuilder().setName(DeclaredCharsets.CONTENT_TYPE);
          return List.of(type.setValue(header.getValue().toString()).build());
        }
      }
    }
    return List.of();
  }

  void answered(boolean mayBeCut) {
    boolean isInDoubt = mayBeCut || (compressed && !answer.isEmpty());
    var whole = new Responded(status, answer, headers, isInDoubt, false);
    if (over || !knownToGate || atGate || gate.mayPass()) {
      finish(whole);
    } else if (post.once()) {
      awaitRoom(() -> finish(whole));
    } else {
      fail(NO_MEMORY);
    }
  }

  /** Marks the call as sent. After this, a failure cannot claim that the request never arrived. */
  void markSent() {
    sent = true;
  }

  /** Counts a refusal of the call's HTTP/2 stream, and returns whether it may be sent again. */
  boolean mayResendAfterRefusal() {
    return requestHeaders.target.believed() && ++refusals < MAX_OFFERS;
  }

  /** Fails the call if it has timed out. Returns whether the call is over. */
  boolean expire(long nowMillis) {
    if (nowMillis >= giveUpAtMillis) {
      fail("no response within " + post.timeoutMillis() + " ms");
    }
    return over;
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
      loop.soon(
          () -> {
            then.accept(result);
            if (reservedBytes > 0) {
              gate.release(reservedBytes);
            }
            if (knownToGate) {
              gate.leave(this);
            }
          });
    }
  }
}
