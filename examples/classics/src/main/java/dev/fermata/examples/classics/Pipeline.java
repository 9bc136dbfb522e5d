package dev.fermata.examples.classics;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Three stages turn an inbox of sentences into counted words. Others see the inbox empty and the
 * words appear at one instant, and if any stage fails, every sentence is still there.
 */
public final class Pipeline {
  public record Sentence(String text) {}

  public record Word(String text) {}

  public record Job(String book) {}

  public record Indexed(long words) {}

  private record End() {}

  /** What joins two stages. */
  private record Pipe<T extends Record>(Channel<T> items, Channel<End> end) {
    static <T extends Record> Pipe<T> of(Flow flow, Class<T> type) {
      return new Pipe<>(flow.privateChannel(type), flow.privateChannel(End.class));
    }

    /** A choice prefers its first alternative, so the end never overtakes an item. */
    long forEach(Flow flow, Consumer<T> action) {
      var item = items.take();
      for (long count = 0; ; count++) {
        var next = flow.await(item.or(end.read()));
        if (!next.has(item)) {
          return count;
        }
        action.accept(next.get(item));
      }
    }

    void close(Flow flow) {
      flow.put(end, new End());
    }
  }

  public static final Channels<Sentence> INBOX = Channels.named("inbox", Sentence.class);
  public static final Channels<Word> WORDS = Channels.named("words", Word.class);

  private Pipeline() {}

  @Workflow
  public static Indexed indexWords(Flow flow, Job job) {
    var sentences = Pipe.of(flow, Sentence.class);
    var words = Pipe.of(flow, Word.class);

    flow.spawn(stage -> collect(stage, INBOX.at(job.book()), sentences));
    flow.spawn(stage -> split(stage, sentences, words));
    return new Indexed(words.forEach(flow, word -> flow.put(WORDS.at(job.book()), word)));
  }

  private static void collect(Flow flow, Channel<Sentence> inbox, Pipe<Sentence> out) {
    for (var next = flow.tryTake(inbox); next.isPresent(); next = flow.tryTake(inbox)) {
      flow.put(out.items(), next.get());
    }
    out.close(flow);
  }

  private static void split(Flow flow, Pipe<Sentence> in, Pipe<Word> out) {
    in.forEach(
        flow,
        sentence -> {
          if (sentence.text().isBlank()) {
            throw flow.abort("blank-sentence");
          }
          for (var word : sentence.text().toLowerCase(Locale.ROOT).split(" ", 0)) {
            flow.put(out.items(), new Word(word));
          }
        });
    out.close(flow);
  }
}
