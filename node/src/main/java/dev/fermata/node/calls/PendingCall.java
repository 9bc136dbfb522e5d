package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.service.Retries;
import dev.fermata.node.loop.LaneLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One post, from when it waits for a connection until its one result. */
final class PendingCall {
  /** The same as for an answer that is posted to a reply token. */
  static final int MAX_ANSWER_BYTES = 1 << 20;

  private static final int MAX_OFFERS = 8;

  /** How long the decision to repeat a call holds. Its answer may be recorded meanwhile. */
  private static final long FRESH_MILLIS = 1_000;

  /** Of the headers that are kept. If they have more, the largest are left out. */
  private static final int MAX_HEADER_BYTES = 8 << 10;

  /**
   * Cookies are credentials, and the rest is about the connection. Neither belongs in a journal.
   */
  private static final Set<String> UNRECORDED =
      Set.of("set-cookie", "connection", "keep-alive", "transfer-encoding");

  final Post post;
  final boolean repeat;
  final RequestHeaders requestHeaders;

  /** Set before it is sent, if its service uses OAuth. */
  @Nullable String accessToken;

  private final LaneLoop loop;
  private final Consumer<Result> then;
  private final long giveUpAtMillis;
  private final long staleAtMillis;
  private ByteString answer = ByteString.EMPTY;
  private List<HttpHeader> headers = List.of();
  private int status;
  private boolean sent;
  private int refusals;
  private boolean over;

  /** Its waits count from {@code decidedAtMillis}, when the core asked for it to be sent. */
  PendingCall(
      Post post,
      boolean repeat,
      long decidedAtMillis,
      RequestHeaders requestHeaders,
      LaneLoop loop,
      Consumer<Result> then) {
    this.post = post;
    this.repeat = repeat;
    this.requestHeaders = requestHeaders;
    this.loop = loop;
    this.then = then;
    this.giveUpAtMillis =
        post.timeoutMillis() == 0 ? Long.MAX_VALUE : decidedAtMillis + post.timeoutMillis();
    this.staleAtMillis = repeat ? decidedAtMillis + FRESH_MILLIS : Long.MAX_VALUE;
  }

  boolean isHead() {
    return post.method().equals("HEAD");
  }

  boolean isStale() {
    return loop.millis() > staleAtMillis;
  }

  /** Takes more of the answer, unless that makes it too large, and says whether it did. */
  boolean take(ByteBuf chunk) {
    if (answer.size() + chunk.readableBytes() > MAX_ANSWER_BYTES) {
      finish(new Responded(status, answer, headers, true, false));
      return false;
    }
    answer = answer.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
    return true;
  }

  /** Takes the head of the response. Its headers are kept only if something may read them. */
  void begin(
      int status,
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> all) {
    this.status = status;
    if (Retries.isSuccess(status) && !post.http().getReadsHeaders()) {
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

  void answered() {
    finish(new Responded(status, answer, headers));
  }

  /** From here on the request may have arrived. */
  void leave() {
    sent = true;
  }

  /** The service has declined it unread. Says whether it may be offered again. */
  boolean takeBack() {
    return requestHeaders.target.believed() && ++refusals < MAX_OFFERS;
  }

  /** Gives up if its patience has run out, and says whether it has. */
  boolean expire(long nowMillis) {
    if (nowMillis >= giveUpAtMillis) {
      fail("no response within " + post.timeoutMillis() + " ms");
    }
    return over;
  }

  void failAsStale() {
    finish(Broken.STALE);
  }

  void fail(String why) {
    finish(new Broken(why, !sent));
  }

  private void finish(Result result) {
    if (!over) {
      over = true;
      loop.soon(() -> then.accept(result));
    }
  }
}
