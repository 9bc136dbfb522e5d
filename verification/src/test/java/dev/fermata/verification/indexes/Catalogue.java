package dev.fermata.verification.indexes;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.Map;

/** A program that looks for articles which are not there, by their numbers or by their traits. */
final class Catalogue {
  record Article(int number, Map<String, Integer> traits) {}

  record Many(int count) {}

  private static final Channel<Article> ARTICLES = Channels.named("articles", Article.class).at("");

  private Catalogue() {}

  @Workflow
  static long fill(Flow flow, Many articles) {
    for (int number = 0; number < articles.count(); number++) {
      flow.put(ARTICLES, new Article(number, Map.of()));
    }
    return articles.count();
  }

  @Workflow
  static long byTraits(Flow flow, Many traits) {
    long found = 0;
    for (int trait = 0; trait < traits.count(); trait++) {
      found += flow.count(ARTICLES.where("traits.t" + trait, 1));
    }
    return found;
  }

  /** Needs an index for each of 24 further traits. */
  @Workflow
  static long byOtherTraits(Flow flow, Many values) {
    long found = 0;
    for (int i = 0; i < 24 * values.count(); i++) {
      found += flow.count(ARTICLES.where("traits.u" + i % 24, i));
    }
    return found;
  }

  @Workflow
  static long byNumbers(Flow flow, Many numbers) {
    long found = 0;
    for (int number = 1; number <= numbers.count(); number++) {
      found += flow.count(ARTICLES.where(Article::number, -number));
    }
    return found;
  }
}
