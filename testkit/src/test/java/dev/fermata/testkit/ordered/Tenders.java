package dev.fermata.testkit.ordered;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Operation;
import dev.fermata.api.Ordered;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

final class Tenders {
  enum Grade {
    POOR,
    FAIR,
    BEST
  }

  record Bid(String name, long cents, Grade grade, Instant at) {}

  record Tag(String name) {
    Tag {
      name = name.toLowerCase(Locale.ROOT);
    }
  }

  record Ask(String field, boolean descends, int limit) {}

  record Text(String text) {}

  record Case(String due) {}

  static final Channel<Bid> BIDS = Channels.named("bids", Bid.class).at("lot");
  static final Channel<Tag> TAGS = Channels.named("tags", Tag.class).at("");
  static final Channel<Text> AWARDS = Channels.named("awards", Text.class).at("lot");
  static final Channel<Text> VERDICTS = Channels.named("verdicts", Text.class).at("lot");
  static final Operation<Text, Text> MAIL = Operation.of("desk", "mail", Text.class).keyed();

  private static final Duration A_WHILE = Duration.ofMinutes(1);

  private Tenders() {}

  @Workflow
  public static String shortlist(Flow flow, Ask ask) {
    var names = namesOf(flow.readFirst(order(ask), ask.limit()));
    flow.sleep(A_WHILE);
    flow.put(AWARDS, new Text(names));
    return names;
  }

  @Workflow(readOnly = true)
  public static String report(Flow flow, Ask ask) {
    var before = namesOf(flow.readFirst(order(ask), 1));
    flow.sleep(A_WHILE);
    return before + "; " + namesOf(flow.readFirst(order(ask), ask.limit()));
  }

  @Workflow
  public static String afterStaging(Flow flow, Ask ask) {
    var cheapest = flow.readFirst(BIDS.ascending(Bid::cents), 1).getFirst().tuple();
    flow.take(BIDS.exactly(cheapest));
    flow.put(BIDS, new Bid("own", 25, Grade.FAIR, Instant.EPOCH));
    flow.put(BIDS, new Bid("far", 1_000_000, Grade.FAIR, Instant.EPOCH));
    return namesOf(
        flow.readFirst(
            BIDS.where(Bid::grade, Is.atLeast(Grade.FAIR)).ascending(Bid::cents), ask.limit()));
  }

  @Workflow
  public static String privately(Flow flow, Ask ask) {
    var own = flow.privateChannel(Text.class);
    List.of("b", "c", "a").forEach(text -> flow.put(own, new Text(text)));
    return flow.readFirst(own.descending(Text::text), ask.limit()).stream()
        .map(it -> it.tuple().text())
        .collect(Collectors.joining(" "));
  }

  @Workflow
  public static String firstTag(Flow flow, Ask ask) {
    var tags = flow.readFirst(TAGS.ascending(Tag::name), ask.limit());
    flow.sleep(A_WHILE);
    return tags.stream().map(it -> it.tuple().name()).collect(Collectors.joining(" "));
  }

  /** The verdict is a reply to the mail, though it is found by an ordered read. */
  @Workflow
  public static String polled(Flow flow, Ask ask) {
    long cents = flow.readFirst(BIDS.ascending(Bid::cents), 1).getFirst().tuple().cents();
    flow.call(MAIL, new Text("Please decide."));
    while (flow.readFirst(VERDICTS.descending(Text::text), ask.limit()).isEmpty()) {
      flow.sleep(A_WHILE);
    }
    flow.sleep(A_WHILE.multipliedBy(10));
    flow.put(AWARDS, new Text("for " + cents));
    return "for " + cents;
  }

  @Workflow
  public static void waits(Flow flow, Case open) {
    flow.label("clerk", "dana");
    flow.labels("due", open.due().isEmpty() ? List.of() : List.of(open.due().split(",")));
    flow.take(VERDICTS);
  }

  private static Ordered<Bid> order(Ask ask) {
    return ask.descends() ? BIDS.descending(ask.field()) : BIDS.ascending(ask.field());
  }

  private static String namesOf(List<Copies<Bid>> bids) {
    return bids.stream()
        .map(it -> it.tuple().name() + (it.count() > 1 ? "×" + it.count() : ""))
        .collect(Collectors.joining(" "));
  }
}
