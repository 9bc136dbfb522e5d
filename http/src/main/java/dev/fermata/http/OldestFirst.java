package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.streamableBytes;

import io.netty.handler.codec.http2.StreamByteDistributor;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/**
 * Shares an HTTP/2 connection's window among request bodies, the oldest first. Netty's own ways
 * give each a part. But a server may read only its oldest requests, so parts of later ones must not
 * use up the window that those need.
 *
 * <p>A body waits while a window allows only a <i>sliver</i> of it, since Tomcat takes many small
 * frames for an attack, and ends the connection.
 */
final class OldestFirst implements StreamByteDistributor {
  private static final int SLIVER_BYTES = 4_096;

  private final IntSupplier initialWindow;

  /** The streams that have bytes to send and an open window, by their ids. */
  private final NavigableMap<Integer, StreamState> ready = new TreeMap<>();

  /** The streams that had only a sliver, and have sent nothing since. */
  private final Set<Integer> held = new HashSet<>();

  /** Those of them that were already held at the last look. */
  private final Set<Integer> heldLong = new HashSet<>();

  private boolean sendsOverdue;

  OldestFirst(IntSupplier initialWindow) {
    this.initialWindow = initialWindow;
  }

  /** Uses the slivers that have lasted since the last call, as no more window may come before. */
  void sendOverdueSlivers(Runnable flush) {
    if (!held.isEmpty()) {
      sendsOverdue = true;
      flush.run();
      sendsOverdue = false;
      heldLong.addAll(held);
    }
  }

  @Override
  public void updateStreamableBytes(StreamState state) {
    int id = state.stream().id();
    if (state.hasFrame() && streamableBytes(state) > 0) {
      ready.put(id, state);
    } else {
      ready.remove(id);
      letGo(id);
    }
  }

  private void letGo(int id) {
    if (!held.isEmpty() && held.remove(id)) {
      heldLong.remove(id);
    }
  }

  @Override
  public void updateDependencyTree(int child, int parent, short weight, boolean exclusive) {}

  /** Returns whether it would send more if the socket took more. */
  @Override
  public boolean distribute(int maxBytes, Writer writer) {
    int left = maxBytes;
    var next = ready.firstEntry();
    while (next != null && left > 0) {
      int id = next.getKey();
      var state = next.getValue();
      long least =
          Math.min(state.pendingBytes(), Math.min(SLIVER_BYTES, initialWindow.getAsInt() / 2));
      int bytes = Math.min(Math.min(left, streamableBytes(state)), DEFAULT_MAX_FRAME_SIZE);
      if (bytes >= least || (sendsOverdue && heldLong.contains(id))) {
        letGo(id);
        left -= bytes;
        writer.write(state.stream(), bytes);
        next = ready.ceilingEntry(id);
      } else {
        held.add(id);
        if (bytes == left) {
          break;
        }
        next = ready.higherEntry(id);
      }
    }
    return next != null && left < maxBytes;
  }
}
