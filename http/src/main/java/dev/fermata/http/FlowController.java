package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2Exception.streamError;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * HTTP/2 flow control: sends bodies as the windows and socket allow, the oldest first. A server may
 * read only its oldest requests, so parts of later ones must not use up the window that those need.
 *
 * <p>A body waits while a window allows only a <i>sliver</i> of it, since Tomcat takes many small
 * frames for an attack, and ends the connection.
 */
final class FlowController {
  private static final int SLIVER_BYTES = 4_096;

  private final WriteBuffer writeBuffer;
  private final FrameWriter frames;
  private final Consumer<Stream> sentAll;

  /** The streams with an open window that wait for the connection's window or for the socket. */
  private final SequencedSet<Stream> waiting =
      new TreeSet<>(Comparator.comparingInt(stream -> stream.id));

  /** The streams whose own window is open by only a sliver. */
  private final Set<Stream> narrow = new LinkedHashSet<>();

  /** The streams that had only a sliver at the last look, and have sent nothing since. */
  private final Set<Stream> overdue = new LinkedHashSet<>();

  private long window = DEFAULT_WINDOW_SIZE;
  private int initialWindow = DEFAULT_WINDOW_SIZE;

  FlowController(WriteBuffer writeBuffer, FrameWriter frames, Consumer<Stream> sentAll) {
    this.writeBuffer = writeBuffer;
    this.frames = frames;
    this.sentAll = sentAll;
  }

  void send(Stream stream, ByteString body) {
    stream.unsent = body;
    if (waiting.isEmpty() && isClear() && !hasOnlyASliver(stream)) {
      sendFrame(stream);
    }
    enqueue(stream);
    resume();
  }

  void drop(Stream stream) {
    stream.unsent = ByteString.EMPTY;
    waiting.remove(stream);
    narrow.remove(stream);
    overdue.remove(stream);
  }

  void widen(int bytes) throws Http2Exception {
    window += bytes;
    if (window > Integer.MAX_VALUE) {
      throw connectionError(FLOW_CONTROL_ERROR, "The connection's window has overflowed.");
    }
    resume();
  }

  void widen(Stream stream, int bytes) throws Http2Exception {
    stream.credit += bytes;
    if (windowOf(stream) > Integer.MAX_VALUE) {
      throw streamError(stream.id, FLOW_CONTROL_ERROR, "The stream's window has overflowed.");
    }
    enqueue(stream);
    resume();
  }

  void setInitialWindow(int bytes, Iterable<Stream> open) {
    boolean wider = bytes > initialWindow;
    initialWindow = bytes;
    if (wider) {
      open.forEach(this::enqueue);
      resume();
    }
  }

  void resume() {
    while (!waiting.isEmpty() && isClear()) {
      var stream = waiting.getFirst();
      if (!hasOnlyASliver(stream)) {
        sendFrame(waiting.removeFirst());
        enqueue(stream);
      } else if (windowOf(stream) < window) {
        narrow.add(waiting.removeFirst());
      } else {
        return;
      }
    }
  }

  /** Uses the slivers that have lasted since the last call, as no more window may come before. */
  void sendOverdueSlivers() {
    for (var stream : List.copyOf(overdue)) {
      if (isClear() && hasOnlyASliver(stream)) {
        sendFrame(stream);
      }
    }
    overdue.clear();
    overdue.addAll(narrow);
    if (!waiting.isEmpty() && hasOnlyASliver(waiting.getFirst())) {
      overdue.add(waiting.getFirst());
    }
  }

  private boolean hasOnlyASliver(Stream stream) {
    int least = Math.min(stream.unsent.size(), Math.min(SLIVER_BYTES, initialWindow / 2));
    return Math.min(window, windowOf(stream)) < least;
  }

  private boolean isClear() {
    return writeBuffer.hasRoom() && window > 0;
  }

  private long windowOf(Stream stream) {
    return initialWindow + stream.credit;
  }

  private void enqueue(Stream stream) {
    if (!stream.unsent.isEmpty() && windowOf(stream) > 0) {
      narrow.remove(stream);
      waiting.add(stream);
    }
  }

  private void sendFrame(Stream stream) {
    var body = stream.unsent;
    int most = Math.min(body.size(), FrameWriter.MAX_PAYLOAD_BYTES);
    int length = Math.clamp(Math.min(window, windowOf(stream)), 0, most);
    if (length == 0) {
      return;
    }
    overdue.remove(stream);
    window -= length;
    stream.credit -= length;
    boolean last = length == body.size();
    stream.unsent = last ? ByteString.EMPTY : body.substring(length);
    frames.data(stream.id, last ? body : body.substring(0, length), last);
    if (last) {
      sentAll.accept(stream);
    }
  }
}
