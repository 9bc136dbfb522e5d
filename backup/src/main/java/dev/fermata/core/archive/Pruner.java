package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.ShardCut;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the archive's retention, in passes beside the cuts. Usually a pass finds the oldest cut
 * that is needed, the next cut names it, and the next pass deletes what is older. But no cut can be
 * written to a full store, so during a stall a pass does not wait for one.
 *
 * <p>Invariant: nothing is deleted that is needed by the latest cut, or by any within the
 * retention.
 *
 * <p>Invariant: a cut is deleted only once the archive says that it is given up. So are images and
 * logs, unless the store refuses to record that.
 */
final class Pruner {
  private static final Logger LOG = LoggerFactory.getLogger(Pruner.class);
  private static final int PASSES_IN_A_RETENTION = 32;

  /** So long without a new cut is a stall, and its passes are at most so far apart. */
  private static final long STALL_MILLIS = 10_000;

  private final ArchiveAccess access;
  private final CutClock clock;
  private final Loop loop;

  /** The oldest cut that the retention needs, and the settings by which that was found. */
  private long oldest;

  private long settingsSince;
  private long lastPassAtMillis = Long.MIN_VALUE / 2;
  private long latestNumber;
  private long advancedAtMillis;
  private int tasks;

  Pruner(ArchiveAccess access, CutClock clock, Loop loop) {
    this.access = access;
    this.clock = clock;
    this.loop = loop;
  }

  /** The oldest cut that the next one keeps. It begins a pass if one is due. */
  long oldestToKeep(ArchiveSettings settings, ArchiveCut latest) {
    if (latest.getNumber() != latestNumber) {
      latestNumber = latest.getNumber();
      advancedAtMillis = loop.millis();
    }
    if (tasks == 0 && latestNumber > 0 && loop.millis() - lastPassAtMillis >= gapMillis(settings)) {
      clock.reachedMillis().ifPresent(now -> pass(settings, latest, now));
    }
    long named = Math.max(1, latest.getOldest());
    return settingsSince == settings.getSince() ? Math.max(named, oldest) : named;
  }

  private long gapMillis(ArchiveSettings settings) {
    long usual = settings.getRetentionMillis() / PASSES_IN_A_RETENTION;
    return isStalled() ? Math.min(usual, STALL_MILLIS) : usual;
  }

  private boolean isStalled() {
    return loop.millis() - advancedAtMillis >= STALL_MILLIS;
  }

  private void pass(ArchiveSettings settings, ArchiveCut latest, long wallMillis) {
    lastPassAtMillis = loop.millis();
    var url = settings.getUrl();
    long from = wallMillis - settings.getRetentionMillis();
    run(
        url,
        unlessOvertaken(
            latest,
            (archive, known) ->
                Optional.ofNullable(archive.lastThat(known, cut -> cut.getWallMillis() <= from))),
        found -> {
          long before = settingsSince == settings.getSince() ? oldest : 0;
          oldest = Math.max(before, found.map(ArchiveCut::getNumber).orElse(0L));
          settingsSince = settings.getSince();
          found
              .filter(kept -> isStalled() && kept.getNumber() > latest.getOldest())
              .ifPresent(kept -> giveUpBefore(url, kept));
        });
    run(
        url,
        unlessOvertaken(latest, (archive, known) -> archive.cut(known.getOldest())),
        kept -> deleteBefore(url, kept));
  }

  /** A read that is slow may miss what a later pass has deleted, and that is no damage. */
  private static <T> Function<Archive, T> unlessOvertaken(
      ArchiveCut latest, BiFunction<Archive, ArchiveCut, T> read) {
    return archive -> {
      var known = archive.withOldestKept(latest);
      try {
        return read.apply(archive, known);
      } catch (ObjectStore.Damaged e) {
        boolean overtaken = archive.latest().getOldest() > known.getOldest();
        throw overtaken ? new ObjectStore.Unavailable("A later pass has overtaken it.", e) : e;
      }
    };
  }

  /** If the store has no room for the record, the images and logs go first to make some. */
  private void giveUpBefore(String url, ArchiveCut kept) {
    run(
        url,
        archive -> {
          try {
            archive.giveUpBefore(kept.getNumber());
          } catch (ObjectStore.Unavailable _) {
            for (int shard = 0; shard < kept.getShardsCount(); shard++) {
              var _ = archive.pruneShard(shard, kept.getShards(shard).getImage());
            }
            archive.giveUpBefore(kept.getNumber());
          }
          return kept;
        },
        _ -> deleteBefore(url, kept));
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
