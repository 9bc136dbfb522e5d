package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Client;
import dev.fermata.client.Filter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the pages of a list of workflows. During an outage it gives those of the shards
 * that answer, and {@link #requireComplete} then fails the command.
 */
final class Listing {
  private static final int PAGES_BETWEEN_REPORTS = 100;
  private static final int MAX_TRIES = 5;

  private final Client client;
  private final Filter filter;
  private final Set<Integer> silent = new TreeSet<>();
  private @Nullable String after = "";
  private int pages;
  private int maxTries = 1;

  Listing(Client client, Filter filter) {
    this.client = client;
    this.filter = filter;
  }

  boolean hasMore() {
    return after != null;
  }

  List<JsonNode> nextPage() {
    var page = client.partialList(filter, after);
    for (int tries = 1; tries < maxTries && missesMoreShards(page); tries++) {
      page = client.partialList(filter, after);
    }
    after = page.path("next").textValue();
    page.path("silent").forEach(shard -> silent.add(shard.asInt()));
    if (++pages % PAGES_BETWEEN_REPORTS == 0 && after != null) {
      Output.tell("Read %,d pages of the list...", pages);
    }
    return page.path("workflows").valueStream().toList();
  }

  /**
   * Enables retries of a page that lacks a shard, since the shard may only be electing a leader.
   */
  Listing withRetries() {
    maxTries = MAX_TRIES;
    return this;
  }

  private boolean missesMoreShards(JsonNode page) {
    return page.path("silent").valueStream().anyMatch(shard -> !silent.contains(shard.asInt()));
  }

  void requireComplete() {
    if (!silent.isEmpty()) {
      throw new IllegalStateException(
          "Shards "
              + silent
              + " did not answer, so their workflows are left out. 'fermata status' says why.");
    }
  }
}
