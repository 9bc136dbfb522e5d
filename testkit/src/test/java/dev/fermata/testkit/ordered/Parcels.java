package dev.fermata.testkit.ordered;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Keyed;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Workflows that look under every key. */
final class Parcels {
  record Parcel(String ref, int grams) {}

  @SkipsMalformed
  record SoundParcel(String ref, int grams) {}

  record Tag(String name) {
    Tag {
      name = name.toLowerCase(Locale.ROOT);
    }
  }

  record Ask(String ref, int limit) {}

  record Text(String text) {}

  static final Channels<Parcel> PARCELS = Channels.named("parcels", Parcel.class);
  static final Channels<Tag> TAGS = Channels.named("tags", Tag.class);
  static final Channels<Text> RATES = Channels.named("rates", Text.class);
  static final Channels<Text> NOTES = Channels.named("notes", Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("desk", "mail", Text.class).keyed();
  private static final Duration A_WHILE = Duration.ofMinutes(1);

  private Parcels() {}

  @Workflow
  static String heaviest(Flow flow, Ask ask) {
    var found = flow.peekFirst(PARCELS.everyKey().descending(Parcel::grams), ask.limit());
    flow.sleep(A_WHILE);
    return textOf(found);
  }

  @Workflow
  static String heaviestSound(Flow flow, Ask ask) {
    var sound = Channels.named("parcels", SoundParcel.class).everyKey();
    return textOf(flow.peekFirst(sound.descending(SoundParcel::grams), ask.limit()));
  }

  @Workflow
  static String deliver(Flow flow, Ask ask) {
    var found = flow.peekFirst(PARCELS.everyKey().where(Parcel::ref, ask.ref()), 1).getFirst();
    if (!flow.tryTake(PARCELS.at(found.key()).exactly(found.tuple()), 1)) {
      return "gone";
    }
    flow.sleep(A_WHILE);
    return found.key();
  }

  @Workflow(readOnly = true)
  static String report(Flow flow, Ask ask) {
    var before = flow.readFirst(PARCELS.everyKey().where(Parcel::ref, ask.ref()), ask.limit());
    flow.sleep(A_WHILE);
    var after = flow.readFirst(PARCELS.everyKey().descending(Parcel::grams), ask.limit());
    return textOf(before) + "; " + textOf(after) + "; " + flow.count(PARCELS.at("ann"));
  }

  @Workflow
  static String unclaimed(Flow flow, Ask ask) {
    return textOf(flow.readFirst(PARCELS.everyKey(), ask.limit()));
  }

  @Workflow
  static String firstTags(Flow flow, Ask ask) {
    return textOf(flow.peekFirst(TAGS.everyKey().ascending(Tag::name), ask.limit()));
  }

  /** A note that is put after the mail is a reply to it, and an older one is not. */
  @Workflow
  static String polled(Flow flow, Ask ask) {
    var rate = flow.read(RATES.at("")).text();
    flow.call(MAIL, new Text("Please decide."));
    while (flow.peekFirst(NOTES.everyKey(), ask.limit()).isEmpty()) {
      flow.sleep(A_WHILE);
    }
    flow.sleep(A_WHILE.multipliedBy(10));
    flow.put(RATES.at("agreed"), new Text(rate));
    return rate;
  }

  private static <T extends Record> String textOf(List<Keyed<T>> found) {
    return found.stream()
        .map(it -> (it.tuple() instanceof Tag tag ? tag.name() : it.key()) + "×" + it.count())
        .collect(Collectors.joining(" "));
  }
}
