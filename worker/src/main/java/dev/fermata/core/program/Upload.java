package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import java.util.LinkedHashMap;
import java.util.Map;

/** Stores a JAR on its shards: on all of them, or on a majority if the others time out. */
public final class Upload {

  private final Router router;
  private final ByteString hash;
  private final ByteString jar;
  private final Runnable stored;
  private final int groups;
  private final long version;
  private final Map<Integer, PendingRequest> unfinished = new LinkedHashMap<>();
  private final Loop.Timer timeout;
  private boolean timedOut;

  public Upload(Router router, Loop loop, ByteString hash, ByteString jar, Runnable stored) {
    this.router = router;
    this.hash = hash;
    this.jar = jar;
    this.stored = stored;
    this.version = router.view().getVersion();
    this.timeout = loop.after(router.timings().request().uploadMillis, this::onTimeout);
    Jars.groups(hash, router.view()).forEach(group -> send(group, 0));
    this.groups = unfinished.size();
  }

  public void cancel() {
    timeout.cancel();
    unfinished.values().forEach(PendingRequest::cancel);
  }

  private void send(int group, int index) {
    var chunk = Jars.chunk(hash, jar, index);
    Runnable next = chunk.getLast() ? () -> finish(group) : () -> send(group, index + 1);
    unfinished.put(group, router.ask(group, Jars.store(chunk, version), _ -> next.run()));
  }

  private void finish(int group) {
    unfinished.remove(group);
    endIfEnough();
  }

  private void onTimeout() {
    timedOut = true;
    endIfEnough();
  }

  private void endIfEnough() {
    if (unfinished.size() <= (timedOut ? groups / 2 : 0)) {
      cancel();
      stored.run();
    }
  }
}
