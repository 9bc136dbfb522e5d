package dev.fermata.core.snapshot;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.SpaceRequest;
import java.util.Optional;
import java.util.function.Consumer;

/** Serves one {@code Find} of a read-only workflow or a peek, at the position of its snapshot. */
final class SnapshotFind {

  private final ShardRequests shards;
  private final Loop loop;
  private final Find find;
  private final Consumer<Optional<Found>> then;
  private boolean cancelled;

  SnapshotFind(ShardRequests shards, Loop loop, Find find, Consumer<Optional<Found>> then) {
    this.shards = shards;
    this.loop = loop;
    this.find = find;
    this.then = then;
  }

  void ask(Position position) {
    if (cancelled) {
      return;
    }
    if (!find.getReader().isEmpty()) {
      shards.ask(
          shards.of(find.getPattern()),
          SpaceRequest.newBuilder().setFind(find),
          loop.timings().request().oldSnapshotMillis,
          response -> then.accept(Optional.of(response.getFound())),
          () -> ask(position));
      return;
    }
    long copies = find.getCopies() == 0 ? Snapshots.MAX_ROWS : find.getCopies();
    var query = Query.newBuilder().setPattern(find.getPattern());
    var read =
        Read.newBuilder()
            .setPosition(position)
            .setUsesArchive(true)
            .setQuery(query.setEveryKey(find.getEveryKey()).setShowsDates(find.getPeek()))
            .setCountOnly(find.getCountOnly())
            .setChangedOnly(find.getChangedOnly())
            .setLimit(Math.clamp(copies, 1, Snapshots.MAX_ROWS))
            .setAfter(find.getAfter());
    if (find.getEveryKey()) {
      merge(read.build(), position);
      return;
    }
    shards.ask(
        shards.of(find.getPattern()),
        SpaceRequest.newBuilder().setRead(read),
        loop.timings().request().oldSnapshotMillis,
        response -> onPage(response.getPage(), position),
        () -> ask(position));
  }

  /** A workflow waits for as long as it takes, so the merge never runs out of time. */
  private void merge(Read read, Position position) {
    Runnable again =
        () -> {
          shards.cancelAll();
          ask(position);
        };
    long timeoutMillis = loop.timings().request().oldSnapshotMillis;
    new MergedPage(shards, read, () -> timeoutMillis, page -> onPage(page, position), again)
        .start();
  }

  void cancel() {
    cancelled = true;
    shards.cancelAll();
  }

  private void onPage(Page page, Position position) {
    if (page.getOverloaded()) {
      loop.after(loop.timings().shard().overloadPauseMillis, () -> ask(position));
    } else if (page.getExpired()) {
      shards.cancelAll();
      then.accept(Optional.empty());
    } else {
      var found = Found.newBuilder().addAllRows(page.getRowsList()).setNext(page.getNext());
      then.accept(Optional.of(found.setTotal(page.getTotal()).setSnapshot(position).build()));
    }
  }
}
