package dev.fermata.core.sandbox;

import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import java.util.function.Consumer;

/**
 * One lane's access to child processes that each run a {@link SandboxServer}. A process serves one
 * session at a time, so its failure can be attributed to that session.
 */
public interface Sandbox {
  /** A sequence of requests to one process. One that is idle while others wait is revoked. */
  interface Session {
    /** The answer comes later, on the lane, exactly once. One request is open at a time. */
    void ask(SandboxRequest request, Consumer<SandboxResponse> then);

    void close();
  }

  /** Opens a session, which queues for a process. An urgent session goes first. */
  Session open(boolean urgent);

  /**
   * Opens a session for a workflow that was stopped early, in which it has its whole time. Such
   * sessions are served one at a time, so that a crowd of runaways does not fill all processes.
   */
  default Session openSecondTry() {
    return open(false);
  }

  /** A workflow is paused for its CPU time at this line, so others may be stopped there early. */
  default void ranAwayAt(String location) {}
}
