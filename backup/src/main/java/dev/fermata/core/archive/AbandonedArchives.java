package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.view.ControlRequests;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ends the archives that were stopped by force, once their stores answer again. Such an archive
 * lacks later deeds, and only its end tells a promotion so. If one was promoted meanwhile, that
 * fences this cluster.
 */
final class AbandonedArchives {
  private static final long RETRY_MILLIS = 2_000;

  private final Router router;
  private final Loop loop;
  private final ArchiveAccess access;

  /** The URLs that are being tried, or have just been. */
  private final Set<String> busy = new HashSet<>();

  private @Nullable PendingRequest forgetting;

  AbandonedArchives(Router router, Loop loop, ArchiveAccess access) {
    this.router = router;
    this.loop = loop;
    this.access = access;
  }

  void tick(ArchiveSettings settings) {
    for (var url : settings.getAbandonedList()) {
      if (busy.add(url)) {
        access.use(url, Archive::stop, end -> forget(url, end), _ -> rest(url));
      }
    }
  }

  void close() {
    if (forgetting != null) {
      forgetting.cancel();
    }
  }

  private void forget(String url, ArchiveCut.End end) {
    var present = router.view().getArchive();
    var wanted = present.toBuilder().clearAbandoned();
    present.getAbandonedList().stream().filter(it -> !it.equals(url)).forEach(wanted::addAbandoned);
    close();
    forgetting =
        end == ArchiveCut.End.FENCED
            ? FenceWatch.report(router, wanted.setUrl(url).build(), end, () -> {})
            : ControlRequests.control(
                router, ControlRequest.newBuilder().setArchive(wanted), _ -> {});
    rest(url);
  }

  private void rest(String url) {
    loop.after(RETRY_MILLIS, () -> busy.remove(url));
  }
}
