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
  private static final long FIRST_TIMEOUT_MILLIS = 300;
  private static final int MAX_DOUBLINGS = 4;

  private final Router router;
  private final Loop loop;
  private final ByteString hash;
  private final Consumer<ByteString> then;
  private final List<Integer> keepers;
  private final int firstKeeper;
  private ByteString jar = ByteString.EMPTY;
  private int index;
  private int failures;
  private Loop.Timer patience = () -> {};
  private Runnable stopAsking = () -> {};

  Download(Router router, Loop loop, ByteString hash, Consumer<ByteString> then) {
    this.router = router;
    this.loop = loop;
    this.hash = hash;
    this.then = then;
    this.keepers = Jars.keepers(hash, router.view());
    this.firstKeeper = loop.random().nextInt(keepers.size());
  }

  void fetch() {
    int keeper = keepers.get((firstKeeper + failures) % keepers.size());
    var pending =
        router.ask(keeper, Jars.fetch(hash, index), response -> receive(response.getProgram()));
    stopAsking = pending::cancel;
    patience =
        loop.after(
            FIRST_TIMEOUT_MILLIS << Math.min(failures / keepers.size(), MAX_DOUBLINGS),
            () -> {
              pending.cancel();
              failures++;
              fetch();
            });
  }

  void cancel() {
    patience.cancel();
    stopAsking.run();
  }

  private void receive(ProgramResponse response) {
    if (!response.hasChunk()) {
      return;
    }
    patience.cancel();
    jar = jar.concat(response.getChunk().getData());
    index++;
    if (response.getChunk().getLast()) {
      then.accept(jar);
    } else {
      fetch();
    }
  }
}
