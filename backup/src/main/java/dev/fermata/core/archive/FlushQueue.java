package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The {@link Flushes} that wait at shard 0. Each of their senders keeps only a few open.
 *
 * <p>Invariant: one is answered only after a cut that began after it came, or after shard 0 was
 * confirmed to hold no output. No cut that began before that moment can be promoted.
 */
final class FlushQueue {
  private static final ArchiveResponse WRITTEN =
      ArchiveResponse.newBuilder().setHoldsOutput(true).build();

  private final ArchiveLeader.Host host;
  private final List<Consumer<ArchiveResponse>> waiting = new ArrayList<>();

  /** Those that came before the present try at a cut began. */
  private final List<Consumer<ArchiveResponse>> covered = new ArrayList<>();

  FlushQueue(ArchiveLeader.Host host) {
    this.host = host;
  }

  void add(Consumer<ArchiveResponse> reply) {
    waiting.add(reply);
  }

  boolean isEmpty() {
    return waiting.isEmpty() && covered.isEmpty();
  }

  void onCutBegun() {
    covered.addAll(take(waiting));
  }

  void onCutWritten() {
    take(covered).forEach(reply -> reply.accept(WRITTEN));
  }

  /** Answers all, if the archive is no standby. */
  void answerUnlessHolding() {
    if (isEmpty() || host.mark().hasRule()) {
      return;
    }
    var all = take(covered);
    all.addAll(take(waiting));
    host.confirm(
        () -> {
          if (host.mark().hasRule()) {
            waiting.addAll(all);
          } else {
            all.forEach(reply -> reply.accept(ArchiveResponse.getDefaultInstance()));
          }
        });
  }

  private static <T> List<T> take(List<T> from) {
    var taken = new ArrayList<>(from);
    from.clear();
    return taken;
  }
}
