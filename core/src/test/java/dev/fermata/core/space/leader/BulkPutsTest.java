package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Query;
import dev.fermata.core.space.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The escrow keeps no sums for the puts of a large part, and still judges as brute force does. */
class BulkPutsTest {
  private static final String CHANNEL = "rows/k";
  private static final int CONTESTED = 4;
  private static final int MAX_HOLDS = 4;

  private final NaiveSpace model = new NaiveSpace();
  private final Space space = new Space(new CountingStore());

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void agreesWithBruteForce(long seed) {
    var random = new Random(seed);
    for (int step = 1; step <= 300; step++) {
      var held = new ArrayList<AttemptId>(model.holds.keySet());
      if (held.size() > random.nextInt(MAX_HOLDS)) {
        var attempt = held.get(random.nextInt(held.size()));
        var position = random.nextBoolean() ? Messages.position(step) : null;
        model.settle(attempt, position);
        space.apply(Messages.settle(attempt, position), step);
      } else {
        var attempt = Messages.attempt(0, step);
        var part = randomPart(random);
        var right = model.prepare(attempt, part);
        assertThat(space.apply(Messages.prepare(attempt, part), step)).isIn(right);
      }
      IntStream.range(0, CONTESTED).forEach(this::assertReadWaitsForHolds);
    }
  }

  private Part randomPart(Random random) {
    var part = Part.newBuilder();
    if (random.nextInt(3) == 0) {
      IntStream.range(CONTESTED, 300)
          .forEach(n -> part.addDeltas(Messages.delta(CHANNEL, tuple(n), 1)));
    }
    int changed = random.nextInt(CONTESTED);
    part.addDeltas(
        Messages.delta(CHANNEL, tuple(changed), List.of(1, 1, -1).get(random.nextInt(3))));
    if (random.nextBoolean()) {
      var pattern = Messages.pattern(CHANNEL, tuple(random.nextInt(CONTESTED)));
      long count = NaiveSpace.count(model.counts, pattern);
      var claim = Messages.atLeast(count + 1 - random.nextInt(3), pattern).toBuilder();
      part.addClaims(claim.setMax(count + random.nextInt(2)));
    }
    return part.build();
  }

  private void assertReadWaitsForHolds(int n) {
    var pattern = Messages.pattern(CHANNEL, tuple(n));
    boolean changing =
        space.holds.upTo(Long.MAX_VALUE).stream()
            .flatMap(hold -> hold.prepare().getPart().getDeltasList().stream())
            .anyMatch(delta -> delta.getTuple().equals(pattern.getExact()));
    var query = Query.newBuilder().setPattern(pattern).build();
    assertThat(space.holds.youngestOverlapping(query, Long.MAX_VALUE) > 0).isEqualTo(changing);
  }

  private static String tuple(int n) {
    return "{'n':" + n + "}";
  }
}
