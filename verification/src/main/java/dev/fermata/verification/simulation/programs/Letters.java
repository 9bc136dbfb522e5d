package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends letters from two branches. The second edition mends a word in them and adds a check before
 * them, and the third adds a postscript. Each edition is a program of its own.
 */
public final class Letters {
  public record Order(int rounds, int napMillis) {}

  public record Postage(int cents) {}

  /**
   * @param place names the call, whatever its text
   */
  public record Letter(String place, String text) {}

  public record Sent(int edition, List<Letter> letters) {}

  public static final String TYPE = "letters";
  public static final String SERVICE = "post";
  public static final String CHANNEL = "postage";
  public static final String CHECK = "check";
  public static final String TYPO = "teh";
  public static final String POSTSCRIPT = " ps";
  public static final List<String> BRANCHES = List.of("a", "b");

  private static final Operation<Letter, Letter> SEND =
      Operation.of(SERVICE, "send", Letter.class).keyed();

  private Letters() {}

  static Sent write(Flow flow, Order order, int edition) {
    var _ = flow.read(Channels.named(CHANNEL, Postage.class).at("")); // Each change rewinds it.
    var letters = new ArrayList<Letter>();
    if (edition >= 2 && flow.patched("check")) {
      letters.add(flow.call(SEND, new Letter(CHECK, "")));
    }
    flow.forkEach(BRANCHES, (branch, name) -> writeTo(branch, name, order, edition))
        .join()
        .forEach(letters::addAll);
    return new Sent(edition, letters);
  }

  private static List<Letter> writeTo(Flow flow, String name, Order order, int edition) {
    var letters = new ArrayList<Letter>();
    for (int round = 0; round < order.rounds(); round++) {
      var word = edition >= 2 && flow.patched("typo") ? "the" : TYPO;
      var end = edition >= 3 && flow.patched("postscript") ? POSTSCRIPT : "";
      letters.add(flow.call(SEND, new Letter(name + round, word + end)));
      flow.sleep(Duration.ofMillis(order.napMillis()));
    }
    return letters;
  }
}
