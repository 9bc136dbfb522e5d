package dev.fermata.verification.membership;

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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends all code to a sandbox, which is lost during the first replays for a migration. */
record LosingSandbox(Loop loop, AtomicInteger losses) implements Guard, Sandbox {
  static Isolation on(Loop loop, AtomicInteger losses) {
    var sandbox = new LosingSandbox(loop, losses);
    return new Isolation(sandbox, sandbox, Long.MAX_VALUE);
  }

  @Override
  public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
    throw new Overrun(false, Overrun.NOWHERE, "nothing");
  }

  @Override
  public Session open(boolean urgent) {
    var server = new SandboxServer(Guard.NONE, LoadResult::of, Long.MAX_VALUE);
    return new Session() {
      @Override
      public void ask(SandboxRequest request, Consumer<SandboxResponse> then) {
        var response =
            request.hasMigration() && losses.getAndDecrement() > 0
                ? SandboxResponse.newBuilder().setRevoked(true).build()
                : server.serve(request);
        loop.after(1, () -> then.accept(response));
      }

      @Override
      public void close() {}
    };
  }
}
