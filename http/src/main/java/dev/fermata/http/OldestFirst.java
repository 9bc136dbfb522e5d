package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.streamableBytes;
import static java.util.Comparator.comparingInt;

import io.netty.handler.codec.http2.StreamByteDistributor;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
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
  private final NavigableSet<StreamState> ready =
      new TreeSet<>(comparingInt(state -> state.stream().id()));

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
      ready.add(state);
    } else {
      ready.remove(state);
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
    var next = ready.isEmpty() ? null : ready.first();
    while (next != null && left > 0) {
      var state = next;
      int id = state.stream().id();
      long least =
          Math.min(state.pendingBytes(), Math.min(SLIVER_BYTES, initialWindow.getAsInt() / 2));
      int bytes = Math.min(Math.min(left, streamableBytes(state)), DEFAULT_MAX_FRAME_SIZE);
      if (bytes >= least || (sendsOverdue && heldLong.contains(id))) {
        letGo(id);
        left -= bytes;
        writer.write(state.stream(), bytes);
        next = ready.ceiling(state);
      } else {
        held.add(id);
        if (bytes == left) {
          break;
        }
        next = ready.higher(state);
      }
    }
    return next != null && left < maxBytes;
  }
}
