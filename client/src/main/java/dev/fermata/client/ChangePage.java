package dev.fermata.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.json.JsonValues;
import java.util.List;

/**
 * One page of a channel's change feed. It never splits a commit.
 *
 * @param changes in the serial order; within a commit, takes come before puts
 * @param next the position to ask with for the following page. No commit can appear below it later
 */
public record ChangePage(List<Change> changes, String next) {
  /**
   * What one commit did to the copies of one tuple.
   *
   * @param position the commit's place in the serial order
   * @param workflow the id of the workflow or transaction that committed; empty if that is of
   *     another namespace
   * @param key the channel's key
   * @param tuple the tuple as JSON. {@link #tuple(Class)} gives it a type
   * @param count how many copies were put; negative for a take
   */
  public record Change(String position, String workflow, String key, JsonNode tuple, long count) {
    /**
     * The tuple as a record. Fields that the record does not declare are ignored.
     *
     * @throws IllegalArgumentException if it does not fit
     */
    public <T> T tuple(Class<T> type) {
      return JsonValues.fromJson(tuple, type);
    }
  }
}
