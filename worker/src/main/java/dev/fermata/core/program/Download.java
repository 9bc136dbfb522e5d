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
  /** Lets a node hold only one large JAR that is still arriving. */
  interface Turn {
    Turn ALWAYS = () -> true;

    /** Takes the turn, or keeps it. Returns false if another has it. */
    boolean take();

    default void end() {}
  }

  private static final int SMALL_BYTES = 1 << 20;

  private final Router router;
  private final Loop loop;
  private final ByteString hash;
  private final Consumer<ByteString> then;
  private final List<Integer> groups;
  private final int firstGroup;
  private final Turn turn;
  private ByteString jar = ByteString.EMPTY;
  private int index;
  private int failures;
  private Loop.Timer timeout = () -> {};
  private Runnable stopAsking = () -> {};

  Download(Router router, Loop loop, ByteString hash, Turn turn, Consumer<ByteString> then) {
    this.turn = turn;
    this.router = router;
    this.loop = loop;
    this.hash = hash;
    this.then = then;
    this.groups = Jars.groups(hash, router.view());
    this.firstGroup = loop.random().nextInt(groups.size());
  }

  void fetch() {
    if (jar.size() >= SMALL_BYTES) {
      // Set first, so that whoever is asked for the turn can cancel the download.
      timeout = loop.after(loop.timings().request().downloadTurnMillis, this::fetch);
      if (!turn.take()) {
        return;
      }
      timeout.cancel();
    }
    ask();
  }

  /** A silent shard ends the turn, so that it holds up no other JAR. */
  private void ask() {
    int group = groups.get((firstGroup + failures) % groups.size());
    var pending =
        router.ask(group, Jars.fetch(hash, index), response -> receive(response.getProgram()));
    stopAsking = pending::cancel;
    timeout =
        loop.after(
            loop.timings().request().download.millisAfter(failures / groups.size()),
            () -> {
              pending.cancel();
              turn.end();
              failures++;
              ask();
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
