package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.ShardCut;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the archive's retention, in passes beside the cuts.
 *
 * <p>Invariant: nothing is deleted that is needed by the oldest cut which a written cut names, or
 * by any later one.
 */
final class Pruner {
  private static final Logger LOG = LoggerFactory.getLogger(Pruner.class);
  private static final int PASSES_IN_A_RETENTION = 32;

  private final ArchiveAccess access;
  private final CutClock clock;
  private final Loop loop;

  /** The oldest cut that the retention needs, and the settings by which that was found. */
  private long oldest;

  private long settingsSince;
  private long lastPassAtMillis = Long.MIN_VALUE / 2;
  private int tasks;

  Pruner(ArchiveAccess access, CutClock clock, Loop loop) {
    this.access = access;
    this.clock = clock;
    this.loop = loop;
  }

  /** The oldest cut that the next one keeps. It begins a pass if one is due. */
  long oldestToKeep(ArchiveSettings settings, ArchiveCut latest) {
    long gapMillis = settings.getRetentionMillis() / PASSES_IN_A_RETENTION;
    if (tasks == 0 && latest.getNumber() > 0 && loop.millis() - lastPassAtMillis >= gapMillis) {
      clock.reachedMillis().ifPresent(now -> pass(settings, latest, now));
    }
    long named = Math.max(1, latest.getOldest());
    return settingsSince == settings.getSince() ? Math.max(named, oldest) : named;
  }

  private void pass(ArchiveSettings settings, ArchiveCut latest, long wallMillis) {
    lastPassAtMillis = loop.millis();
    var url = settings.getUrl();
    long from = wallMillis - settings.getRetentionMillis();
    run(
        url,
        unlessOvertaken(
            latest,
            archive ->
                Optional.ofNullable(archive.lastThat(latest, cut -> cut.getWallMillis() <= from))),
        found -> {
          oldest = found.map(ArchiveCut::getNumber).orElse(0L);
          settingsSince = settings.getSince();
        });
    run(
        url,
        unlessOvertaken(latest, archive -> archive.cut(latest.getOldest())),
        kept -> deleteBefore(url, kept));
  }

  /** A read that is slow may miss what a later pass has deleted, and that is no damage. */
  private static <T> Function<Archive, T> unlessOvertaken(
      ArchiveCut known, Function<Archive, T> read) {
    return archive -> {
      try {
        return read.apply(archive);
      } catch (ObjectStore.Damaged e) {
        boolean overtaken = archive.latest().getOldest() > known.getOldest();
        throw overtaken ? new ObjectStore.Unavailable("A later pass has overtaken it.", e) : e;
      }
    };
  }

  private void deleteBefore(String url, ArchiveCut kept) {
    var images = kept.getShardsList().stream().map(ShardCut::getImage).toList();
    for (int i = 0; i < images.size(); i++) {
      int shard = i;
      repeat(url, archive -> archive.pruneShard(shard, images.get(shard)));
    }
    long first = images.stream().mapToLong(ArchivedImage::getFirstCut).min().orElseThrow();
    repeat(url, archive -> archive.pruneCuts(first));
  }

  private void repeat(String url, Function<Archive, Boolean> deleteSome) {
    run(
        url,
        deleteSome,
        more -> {
          if (more) {
            repeat(url, deleteSome);
          }
        });
  }

  private <T> void run(String url, Function<Archive, T> work, Consumer<T> then) {
    tasks++;
    access.use(
        url,
        work,
        result -> {
          tasks--;
          then.accept(result);
        },
        why -> {
          tasks--;
          LOG.warn("The archive's retention waits for its next pass: {}", why);
        });
  }
}
