package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.streamableBytes;

import io.netty.handler.codec.http2.StreamByteDistributor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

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
  private final List<StreamState> ready = new ArrayList<>();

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
    int place = placeOf(id);
    boolean isListed = place < ready.size() && ready.get(place) == state;
    if (!state.hasFrame() || streamableBytes(state) <= 0) {
      if (isListed) {
        ready.remove(place);
      }
      letGo(id);
    } else if (!isListed) {
      ready.add(place, state);
    }
  }

  /** The place of the first ready stream whose id is at least this. */
  private int placeOf(int id) {
    if (ready.isEmpty() || ready.getFirst().stream().id() >= id) {
      return 0;
    } else if (ready.getLast().stream().id() < id) {
      return ready.size();
    }
    int low = 0;
    for (int high = ready.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (ready.get(middle).stream().id() < id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private @Nullable StreamState from(int id) {
    int place = placeOf(id);
    return place < ready.size() ? ready.get(place) : null;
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
    var next = from(0);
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
        next = from(id);
      } else {
        held.add(id);
        if (bytes == left) {
          break;
        }
        next = from(id + 1);
      }
    }
    return next != null && left < maxBytes;
  }
}
