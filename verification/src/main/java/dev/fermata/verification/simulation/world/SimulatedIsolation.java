package dev.fermata.verification.simulation.world;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Sandbox;
import dev.fermata.core.sandbox.SandboxServer;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A watchdog that preempts and stops correct programs at random, and sandboxes that are slow and
 * get revoked. None of that may change what a workflow does.
 */
final class SimulatedIsolation implements Guard, Sandbox {
  private static final long MAX_BYTES = 1 << 20;

  private final Loop loop;
  private final SeededRandom random;
  private final Function<ByteString, LoadResult> loader;

  private SimulatedIsolation(Loop loop, Function<ByteString, LoadResult> loader) {
    this.loop = loop;
    this.random = new SeededRandom(loop.random());
    this.loader = loader;
  }

  static Isolation on(Loop loop, Function<ByteString, LoadResult> loader) {
    var simulated = new SimulatedIsolation(loop, loader);
    return new Isolation(simulated, simulated, MAX_BYTES);
  }

  @Override
  public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
    T result = code.get();
    usage.add(0, random.chance(0.1) ? MAX_BYTES / 3 : 0);
    if (random.chance(0.02) || usage.bytes() > MAX_BYTES) {
      throw new Overrun(false, Overrun.NOWHERE, "the dice allow");
    }
    return result;
  }

  @Override
  public boolean shouldYield() {
    return random.chance(0.02);
  }

  @Override
  public Session open(boolean urgent) {
    var server = new SandboxServer(Guard.NONE, loader, Long.MAX_VALUE);
    return new Session() {
      @Override
      public void ask(SandboxRequest request, Consumer<SandboxResponse> then) {
        var response =
            random.chance(0.02)
                ? SandboxResponse.newBuilder().setRevoked(true).build()
                : server.serve(request);
        loop.after(random.scale(1, 20), () -> then.accept(response));
      }

      @Override
      public void close() {}
    };
  }
}
