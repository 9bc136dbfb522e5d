package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ProgramResponse;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fetches a JAR from the shards that store it, trying the next if one is silent or lacks a chunk.
 */
final class Download {

  private final Router router;
  private final Loop loop;
  private final ByteString hash;
  private final Consumer<ByteString> then;
  private final List<Integer> groups;
  private final int firstGroup;
  private ByteString jar = ByteString.EMPTY;
  private int index;
  private int failures;
  private Loop.Timer timeout = () -> {};
  private Runnable stopAsking = () -> {};

  Download(Router router, Loop loop, ByteString hash, Consumer<ByteString> then) {
    this.router = router;
    this.loop = loop;
    this.hash = hash;
    this.then = then;
    this.groups = Jars.groups(hash, router.view());
    this.firstGroup = loop.random().nextInt(groups.size());
  }

  void fetch() {
    int group = groups.get((firstGroup + failures) % groups.size());
    var pending =
        router.ask(group, Jars.fetch(hash, index), response -> receive(response.getProgram()));
    stopAsking = pending::cancel;
    timeout =
        loop.after(
            loop.timings().request().download.millisAfter(failures / groups.size()),
            () -> {
              pending.cancel();
              failures++;
              fetch();
            });
  }

  void cancel() {
    timeout.cancel();
    stopAsking.run();
  }

  private void receive(ProgramResponse response) {
    if (!response.hasChunk()) {
      return;
    }
    timeout.cancel();
    jar = jar.concat(response.getChunk().getData());
    index++;
    if (response.getChunk().getLast()) {
      then.accept(jar);
    } else {
      fetch();
    }
  }
}
