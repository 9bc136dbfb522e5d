package dev.fermata.testkit.waits;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Match;
import dev.fermata.api.Matched;
import dev.fermata.api.Operation;
import dev.fermata.api.Pattern;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs a script of waits, and reports what each has found. */
final class Scripts {
  record Token(String key, int value) {}

  record Price(int value) {}

  enum Verb {
    WAIT,
    TRY,
    /** Puts its token if the match before it has failed. */
    PUT,
    READ_PRICE,
    ASK,
    DO,
    SLEEP
  }

  /** So many tokens under this key, with a value from the one bound to the other. */
  record Part(String key, int least, int most, int copies, boolean takes) {
    boolean matches(Token token) {
      return token.key().equals(key) && token.value() >= least && token.value() <= most;
    }
  }

  /**
   * @param either whether one of the parts will do
   * @param skippedAt the price, modulo 2, at which it is left out, or -1
   */
  record Step(Verb verb, List<Part> parts, boolean either, int skippedAt) {}

  /** The side runs in a branch, which is joined or cancelled after the main steps. */
  record Script(List<Step> main, List<Step> side, boolean cancels) {}

  record Done(int step, boolean found, List<Token> taken, List<Token> read, List<Token> put) {}

  record Report(List<Done> main, List<Done> side) {}

  record Note(int step) {}

  static final int VALUES = 3;
  static final Channels<Token> TOKENS = Channels.named("tokens", Token.class);
  static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  static final Operation<Note, Note> DEED = Operation.of("clerk", "do", Note.class);
  static final Operation<Note, Note> QUESTION = Operation.of("clerk", "ask", Note.class).question();

  private Scripts() {}

  @Workflow
  static Report script(Flow flow, Script script) {
    var side = flow.fork(branch -> run(branch, script.side(), 100));
    var main = run(flow, script.main(), 0);
    if (script.cancels()) {
      side.cancel();
      return new Report(main, List.of());
    }
    return new Report(main, side.join());
  }

  private static List<Done> run(Flow flow, List<Step> steps, int firstNote) {
    var done = new ArrayList<Done>();
    int price = 0;
    for (int at = 0; at < steps.size(); at++) {
      var step = steps.get(at);
      if (step.skippedAt() == price % 2) {
        continue;
      }
      switch (step.verb()) {
        case WAIT -> done.add(done(at, flow.await(match(step), Duration.ofSeconds(10))));
        case TRY -> done.add(done(at, flow.tryMatch(match(step))));
        case PUT -> {
          if (!done.isEmpty() && !done.getLast().found()) {
            var token = new Token(step.parts().getFirst().key(), step.parts().getFirst().least());
            flow.put(TOKENS.at(token.key()), token);
            done.add(new Done(at, true, List.of(), List.of(), List.of(token)));
          }
        }
        case READ_PRICE -> price = flow.read(PRICES.at("")).value();
        case ASK -> flow.call(QUESTION, new Note(firstNote + at));
        case DO -> flow.call(DEED, new Note(firstNote + at));
        case SLEEP -> flow.sleep(Duration.ofSeconds(7));
      }
    }
    return done;
  }

  private static Match match(Step step) {
    Match match = null;
    for (var part : step.parts()) {
      Pattern<Token> pattern = TOKENS.at(part.key());
      if (part.most() == 0) {
        pattern = TOKENS.at(part.key()).exactly(new Token(part.key(), 0));
      } else if (part.least() == part.most()) {
        pattern = pattern.where("value", part.least());
      } else if (part.least() > 0 || part.most() < VALUES - 1) {
        pattern = pattern.where("value", Is.between(part.least(), part.most()));
      }
      var want = part.takes() ? pattern.take(part.copies()) : pattern.read(part.copies());
      match = match == null ? want : step.either() ? match.or(want) : match.and(want);
    }
    return match;
  }

  private static Done done(int at, Optional<Matched> matched) {
    var taken = new ArrayList<Token>();
    var read = new ArrayList<Token>();
    for (var part : matched.map(Matched::parts).orElse(List.of())) {
      for (var copies : part.found()) {
        for (int copy = 0; copy < copies.count(); copy++) {
          (part.want().taking() ? taken : read).add((Token) copies.tuple());
        }
      }
    }
    return new Done(at, matched.isPresent(), taken, read, List.of());
  }
}
