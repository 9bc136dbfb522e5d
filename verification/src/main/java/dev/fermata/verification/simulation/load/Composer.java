package dev.fermata.verification.simulation.load;

import dev.fermata.verification.simulation.programs.Improvisations;
import dev.fermata.verification.simulation.programs.Improvisations.Figure;
import dev.fermata.verification.simulation.programs.Improvisations.Manner;
import dev.fermata.verification.simulation.programs.Improvisations.Part;
import dev.fermata.verification.simulation.programs.Improvisations.Score;
import dev.fermata.verification.simulation.programs.Improvisations.Wording;
import dev.fermata.verification.simulation.world.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes up {@link Improvisations}. Each has only some of the figures and wordings, since one with
 * all of them would conflict at once, and show nothing else.
 */
final class Composer {
  private static final List<Figure> NESTING =
      List.of(Figure.IF, Figure.EACH, Figure.TOGETHER, Figure.RELAY);
  private static final List<Figure> STEADY_FIGURES =
      List.of(Figure.CUE, Figure.CALL, Figure.TOGETHER);
  private static final List<Wording> STEADY_WORDINGS = List.of(Wording.NOTHING, Wording.DRAW);

  private final SeededRandom random;
  private final List<Figure> figures;
  private final List<Wording> wordings;
  private final double deedRate;

  private Composer(SeededRandom random, double deedRate, boolean steady) {
    this.random = random;
    this.deedRate = deedRate;
    figures = random.some(steady ? STEADY_FIGURES : List.of(Figure.values()));
    var possible = steady ? STEADY_WORDINGS : List.of(Wording.values());
    wordings = random.chance(0.4) ? List.of(Wording.NOTHING) : random.some(possible);
  }

  static Score compose(SeededRandom random, int id) {
    boolean tame = random.chance(0.3);
    boolean steady = tame && random.chance(0.4);
    var composer = new Composer(random, tame ? 0 : random.pick(List.of(0.3, 0.9)), steady);
    var parts = new ArrayList<>(List.of(composer.part(0, Figure.CUE, 0)));
    for (var part : composer.parts(2, 3)) {
      parts.add(part);
      if (tame && random.chance(0.6)) {
        var figure = steady ? Figure.CALL : random.pick(List.of(Figure.CALL, Figure.MOVING_CALL));
        var deed = new Manner(true, random.chance(0.5), Wording.NOTHING);
        parts.add(new Part(-part.id(), figure, part.item(), 0, deed, List.of()));
      }
    }
    int waits = random.pick(steady ? List.of(1, 1, 2, 3) : List.of(0, 0, 0, 1, 2, 2, 3));
    return new Score(
        id,
        tame,
        random.chance(0.3),
        parts,
        waits,
        (int) random.scale(5, waits == 3 ? 30 : 200),
        !steady && random.chance(0.5),
        random.chance(0.3));
  }

  private List<Part> parts(int depth, int most) {
    var parts = new ArrayList<Part>();
    for (int id = random.between(1, most); id > 0; id--) {
      var figure = random.chance(0.2) ? Figure.CUE : random.pick(figures);
      parts.add(part(id, depth == 0 && NESTING.contains(figure) ? Figure.CALL : figure, depth));
    }
    return parts;
  }

  private Part part(int id, Figure figure, int depth) {
    return new Part(
        id,
        figure,
        random.between(0, Improvisations.ITEMS - 1),
        (int) random.scale(20, 800),
        new Manner(random.chance(deedRate), random.chance(0.5), random.pick(wordings)),
        NESTING.contains(figure) ? parts(depth - 1, 2) : List.of());
  }
}
