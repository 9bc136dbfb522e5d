package dev.fermata.examples.recipes;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.List;

/** An ordinary REST API: a path, a query, headers, and an array as the answer. */
public final class Catalog {
  public record Search(
      String shop, @Http.Query String text, @Http.Header("Accept-Language") String language) {}

  public record Item(String sku, long cents) {}

  public record Found(@Http.Body List<Item> items, @Http.Header("X-Total") int total) {}

  static final Operation<Search, Found> SEARCH =
      Operation.of("catalog", "shops/{shop}/items", Found.class).method("GET").keyed();

  @Workflow
  public static Found search(Flow flow, Search search) {
    try {
      return flow.call(SEARCH, search);
    } catch (CallFailed e) {
      throw flow.abort(e.status() == 404 ? "no-such-shop" : "catalog-failed");
    }
  }

  private Catalog() {}
}
