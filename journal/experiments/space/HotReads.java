package dev.fermata.core.space.leader;

import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Query;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * The virtual time that a read of a busy key takes, where a write, a confirmation and a position
 * each take 1 to 3 ms. Run it with the test classpath of `core`.
 */
public final class HotReads {
  public static void main(String[] args) {
    var rig = new SpaceHarness(1, 1);
    var part = Part.newBuilder().addDeltas(Messages.delta("stock/i1", "{}", 1)).build();
    var query = List.of(Query.newBuilder().setPattern(Messages.pattern("stock/i1", "*")).build());
    var millis = new LongSummaryStatistics();
    rig.loop.every(2, () -> rig.commit(Contender.getDefaultInstance(), part, _ -> {}));
    rig.loop.every(7, () -> {
      long began = rig.loop.millis();
      rig.snapshots.read(query, 10, null, _ -> millis.accept(rig.loop.millis() - began));
    });
    rig.loop.runFor(20_000);
    System.out.println(millis);
  }
}
