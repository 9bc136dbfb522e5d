package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.cluster.ArchiveAdmin;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in the archive is found without being asked for, and mended. */
class DamagedArchiveTest {
  private final Region.Outside outside = new Region.Outside();
  private final Region old = Region.archived(1, outside, _ -> {});

  @ParameterizedTest
  @CsvSource({
    "cuts/, true",
    "cuts/, false",
    "images/, true",
    "images/, false",
    "log/, true",
    "log/, false"
  })
  void aNewImageTakesThePlaceOfWhatIsDamaged(String folder, boolean missing) {
    var ids = IntStream.range(0, 100).mapToObj(i -> "e" + i).toArray(String[]::new);
    old.logMuch();
    old.finish(ids);
    old.awaitCuts();
    var name = outside.objects.ceilingKey(folder);
    old.awaitCuts();
    damage(name, missing);
    old.fleet.scheduler.runFor(30_000);

    assertThat(name).startsWith(folder);
    assertThat(Region.standby(2, outside).promoted().rows("done")).containsOnlyKeys(ids);
  }

  /** A standby makes a cut for each request, so many come between two steps of the check. */
  @ParameterizedTest
  @ValueSource(ints = {500, 5_000})
  void theCheckGoesRoundUnderLoadAndSaysWhen(int cutMillis) {
    var shared = new Region.Outside();
    var busy = Region.archived(1, shared, it -> it.setCutMillis(cutMillis));
    var objects = shared.objects;
    busy.logMuch();
    busy.awaitCuts();
    var name = objects.ceilingKey("log/");
    var checked = new TreeSet<Long>();
    var problems = new HashSet<String>();
    for (int tick = 0; tick < 3_000; tick++) {
      busy.put("k" + tick, busy.toClient(_ -> {}));
      busy.fleet.scheduler.runFor(20);
      if (tick == 500) {
        objects.compute(name, (_, whole) -> new byte[whole.length]);
      }
      if (tick % 5 == 0) {
        busy.admin()
            .archive()
            .status(
                outcome -> {
                  checked.add(Region.valueOf(outcome).latest().getCheckedWallMillis());
                  problems.add(Region.valueOf(outcome).problem());
                });
      }
    }

    assertThat(problems).anyMatch(it -> it.contains(name));
    assertThat(checked.tailSet(1L)).hasSizeGreaterThan(1);
    assertThat(Region.standby(2, shared).promoted().rows("ballast")).containsOnlyKeys("k");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theClusterGoesOnWithoutTheObjectThatNamesIt(boolean missing) {
    damage("owner", missing);
    old.fleet.scheduler.runFor(60_000);
    old.finish("later");
    old.awaitCuts();

    assertThat(Region.standby(2, outside).promoted().rows("done")).containsOnlyKeys("later");
  }

  @Test
  void theStatusTellsOfItMeanwhile() {
    var name = outside.objects.ceilingKey("images/");
    damage(name, false);
    var problems = new ArrayList<String>();
    for (int i = 0; i < 100; i++) {
      old.fleet.scheduler.runFor(100);
      problems.add(old.<ArchiveAdmin.Status>done(old.admin().archive()::status).problem());
    }

    assertThat(problems).anyMatch(it -> it.contains(name)).endsWith("");
  }

  @Test
  void aStandbyGoesOnFromTheNewImage() {
    var standby = Region.standby(2, outside);
    old.finish("first");
    damage(outside.objects.ceilingKey("cuts/"), false);
    old.fleet.scheduler.runFor(30_000);

    assertThat(standby.promoted().rows("done")).containsOnlyKeys("first");
  }

  @Test
  void aDamagedCutHidesNoOther() {
    old.fleet.scheduler.runFor(5_000);
    var latest = old.archive.latest();
    var names = List.copyOf(outside.objects.subMap("cuts/", "cuts0").keySet()).reversed();
    for (int damaged = 2; damaged < names.size(); damaged++) {
      var whole = outside.objects.remove(names.get(damaged - 1));
      for (int i = 1; i <= names.size(); i++) {
        int wanted = i;
        assertThat(old.archive.lastThat(latest, cut -> cut.getNumber() <= wanted).getNumber())
            .isEqualTo(wanted == damaged ? wanted - 1 : wanted);
      }
      assertThat(old.archive.latestFrom(old.archive.cut(damaged - 1), 100).getNumber())
          .isGreaterThan(damaged);
      outside.objects.put(names.get(damaged - 1), whole);
    }
  }

  @Test
  void aNewLeaderGoesOnFromADamagedLastCut() {
    old.finish("before");
    old.fleet.machines.keySet().forEach(old.fleet::kill);
    old.fleet.scheduler.runFor(1_000);
    damage(outside.objects.ceilingKey("cuts/"), false);
    old.fleet.machines.keySet().forEach(old.fleet::start);
    old.awaitCuts();
    old.finish("after");
    old.awaitCuts();

    assertThat(Region.standby(2, outside).promoted().rows("done"))
        .containsOnlyKeys("before", "after");
  }

  @Test
  void withoutTheLastCutAPromotionIsRefusedAndARestorePauses() {
    old.start("parked", 20);
    old.fleet.scheduler.runFor(5_000);
    damage(outside.objects.ceilingKey("cuts/"), false);
    var heir = Region.standby(2, outside);
    assertThatThrownBy(heir::promoted).hasMessageContaining("last recovery point is damaged");
    heir.restored().fleet.scheduler.runFor(30_000);

    assertThat(heir.status("parked").getPaused().getReason()).isEqualTo("restored");
  }

  private void damage(String name, boolean missing) {
    outside.objects.compute(name, (_, whole) -> missing ? null : new byte[whole.length]);
  }
}
