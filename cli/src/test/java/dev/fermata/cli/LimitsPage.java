package dev.fermata.cli;

import static java.util.stream.Collectors.joining;

import dev.fermata.continuations.codec.Codec;
import dev.fermata.continuations.library.Allocations;
import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.home.leader.SortedLists;
import dev.fermata.core.inspect.HistoryExporter;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.space.channel.Counters;
import dev.fermata.core.space.channel.ExtraIndex;
import dev.fermata.core.space.channel.SortedTuples;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Grants;
import dev.fermata.core.worker.ComparisonCost;
import dev.fermata.core.workflow.Budget;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Mail;
import dev.fermata.core.workflow.binding.HttpRequests;
import dev.fermata.http.ClientSession;
import dev.fermata.node.sandbox.Containment;
import dev.fermata.node.sandbox.SandboxMain;
import dev.fermata.triggers.Triggers;
import dev.fermata.values.ValueLimits;
import java.util.List;
import java.util.Locale;

/** The one table of the limits that users meet. It writes docs/limits.md from their constants. */
final class LimitsPage {
  private static final String HALTED = "`halted`";
  private static final String TOO_COSTLY = "`too-costly`";
  private static final String REFUSED = "Refused";

  private static final String INTRODUCTION =
      """
      # Limits

      <!-- Generated from LimitsPage.java. Change that, and run LimitsPageTest. -->

      No flag changes these. [Setting up](setting-up.md#configuration) has the retentions, and [memory](memory.md) has the limits that follow from the heap.
      """;

  private record Limit(String what, String most, String beyond) {
    String row() {
      return "| %s | %s | %s |\n".formatted(what, most, beyond);
    }
  }

  private record Group(String heading, String remark, List<Limit> limits) {
    String section() {
      return "\n## %s\n\n%s\n\n| What | At most | Beyond that |\n| --- | --- | --- |\n%s"
          .formatted(heading, remark, limits.stream().map(Limit::row).collect(joining()));
    }
  }

  private static final List<Group> TABLE =
      List.of(
          new Group(
              "One workflow",
              "A workflow that is `halted` or `too-costly` [commits nothing](writing-workflows.md#how-it-can-end).",
              List.of(
                  count("Waits", Budget.EVENTS.most(), HALTED),
                  count("Branches that are not yet joined", Budget.BRANCHES.most(), HALTED),
                  count(
                      "Calls, timers, peeks and readings of the clock",
                      Budget.CALLS.most(),
                      HALTED),
                  bytes("Answers", Budget.ANSWER_BYTES.most(), HALTED),
                  bytes("The tuples of one `peekFirst`", Budget.PEEK_BYTES.most(), HALTED),
                  bytes("Requests that are open at once", Budget.UNSENT_BYTES.most(), HALTED),
                  bytes("One request, input or result", Budget.MESSAGE_BYTES.most(), HALTED),
                  bytes(
                      "Staged and private tuples, and read conditions",
                      Budget.TUPLE_BYTES.most(),
                      HALTED),
                  bytes(
                      "Tuples matched in the space, over its whole life",
                      Budget.OBSERVED_BYTES.most(),
                      HALTED),
                  count("Labels, over all its branches", Budget.LABELS.most(), HALTED),
                  bytes("A label's name", Labels.MAX_NAME_BYTES, "`label` throws"),
                  bytes("A label's value", Labels.MAX_VALUE_BYTES, "`label` throws"),
                  count("Names given to `patched`", Budget.PATCHES.most(), HALTED),
                  bytes("Progress", Budget.PROGRESS_BYTES.most(), HALTED),
                  bytes("One message to it", Mail.MAX_MESSAGE_BYTES, "400"),
                  count("Unread messages in one mailbox", Mail.MAX_UNREAD, "429"),
                  count(
                      "Messages, over its whole life",
                      Mail.MAX_MESSAGES,
                      "429 while some are unread, then 400"),
                  bytes(
                      "The size of its messages",
                      Mail.MAX_TOTAL_BYTES,
                      "429 while some are unread, then 400"),
                  count("Prepares, over all its runs", Budget.PREPARES.most(), HALTED),
                  count(
                      "After-commit calls, confirms and child workflows",
                      Budget.COMMIT_ACTIONS.most(),
                      HALTED),
                  bytes("The size of those", Budget.COMMIT_ACTION_BYTES.most(), HALTED),
                  bytes(
                      "What it holds at a wait",
                      Codec.MAX_COMPRESSIBLE_BYTES,
                      "It cannot be saved"),
                  count(
                      "Journal events during which it holds something that cannot be saved",
                      Execution.MAX_UNSAVED_EVENTS,
                      "Paused as `unsavable`"),
                  bytes(
                      "Its history",
                      HistoryExporter.MAX_BYTES,
                      "It cannot be migrated or exported"))),
          new Group(
              "Counts and failed matches",
              "At the commit, a shard checks that each count and each failed match is still true, by examining the tuples that an index offers. If a pattern has too many of those, the shard keeps a running count for it, called a counter.",
              List.of(
                  count(
                      "Tuples that one such match examines",
                      Budgets.DEFAULT.sliceTuples(),
                      "The shard builds a counter"),
                  count(
                      "Small tuples that one shard examines for all of a workflow's matches that have no counter",
                      Limits.MAX_SCAN_COST,
                      TOO_COSTLY),
                  bytes(
                      "The description of the types that a `readFirst` sorts by and tests for equality, with the names of an enum's constants",
                      SortedTuples.MAX_FIELDS_BYTES,
                      TOO_COSTLY),
                  count(
                      "A workflow's counters on one channel",
                      Counters.MAX_COUNTERS / 2,
                      TOO_COSTLY),
                  count(
                      "A workflow's matches on ranges, multiplied by its changes to the same channel, plus pairs of keys or tuples with equal hashes",
                      ComparisonCost.MAX_COMPARISONS,
                      TOO_COSTLY),
                  count(
                      "Channel names that have indexes across keys on one shard",
                      SortedTuples.MAX_NAMES,
                      "Another name loses its indexes, or the read scans"),
                  count(
                      "Fields of a channel that keep their index for good",
                      ExtraIndex.PLACES,
                      "As many more fields share indexes in turn, and the channel is scanned for a field that has none"),
                  count(
                      "Fields of a channel that have an index at once, whoever matches on them",
                      2 * ExtraIndex.PLACES,
                      "A match on any further field examines the whole channel. A workflow with over 32 such matches waits until an index is freed"))),
          new Group(
              "Computing",
              "[What a program may do](allowed-java.md#time-and-memory) describes the sandbox, whose limits are flags.",
              List.of(
                  count("Simple steps between two waits", Frames.FUEL, HALTED),
                  count(
                      "Simple steps in all",
                      Budget.COMPUTATION.most() * Budget.FUEL_PER_COMPUTE_UNIT,
                      HALTED),
                  count("Depth of method calls", Frames.MAX_DEPTH, HALTED),
                  bytes("One array", Allocations.MAX_BYTES, HALTED),
                  count(
                      "Milliseconds of CPU between two waits",
                      WorkflowTimings.MAX_STEP_MILLIS,
                      "It goes on in a sandbox"),
                  bytes(
                      "Allocations between two checkpoints; less on a small heap",
                      Containment.MAX_LANE_BYTES,
                      "It goes on in a sandbox"))),
          new Group(
              "Tuples and JSON",
              "These hold for clients and for workflows.",
              List.of(
                  bytes("One tuple", Limits.MAX_TUPLE_BYTES, REFUSED),
                  count("Copies of one tuple", Limits.MAX_COPIES, REFUSED),
                  count(
                      "Days for which a reservation lasts",
                      Limits.MAX_RESERVATION.toDays(),
                      "`reserve` throws"),
                  count(
                      "Different tuples in one reservation",
                      Limits.MAX_RESERVED_TUPLES,
                      "`failed`"),
                  bytes("A channel's name", Limits.MAX_NAME_BYTES, REFUSED),
                  bytes("A channel's key", Limits.MAX_KEY_BYTES, REFUSED),
                  count("Depth of nesting", ValueLimits.MAX_DEPTH, REFUSED),
                  count("Digits of a number", ValueLimits.MAX_DIGITS, REFUSED),
                  count("A number's exponent", ValueLimits.MAX_EXPONENT, REFUSED))),
          new Group(
              "Clients",
              "`/openapi.yaml` describes each request.",
              List.of(
                  bytes("A request's JSON body", Limits.MAX_BODY_BYTES, REFUSED),
                  bytes(
                      "That of a read, together with its `after`", Limits.MAX_READ_BYTES, REFUSED),
                  bytes("A workflow's id", Limits.MAX_ID_BYTES, REFUSED),
                  count("Labels in a filter or a condition", Labels.MAX_WANTED, REFUSED),
                  count(
                      "Workflows in a list that is counted, or sorted by a label",
                      SortedLists.MAX_WORKFLOWS,
                      REFUSED),
                  count("Fields in a match", Limits.MAX_MATCH_FIELDS, REFUSED),
                  count("The `limit` of a page of a read", Snapshots.MAX_ROWS, REFUSED),
                  count(
                      "The `limit` of a page of the change feed", ChangeFeed.MAX_LIMIT, REFUSED))),
          new Group(
              "Calls",
              "[Calling services](calling-services.md) has the retries, and the limits that you can set.",
              List.of(
                  bytes(
                      "A request's path, query and headers",
                      HttpRequests.MAX_HEAD_BYTES,
                      "The call throws"),
                  bytes(
                      "A response's headers",
                      ClientSession.MAX_HEADER_BYTES,
                      "As if its connection were lost"),
                  bytes(
                      "An answer",
                      Limits.MAX_BODY_BYTES,
                      "`UNREADABLE`; a posted one is refused"))),
          new Group(
              "Programs and clusters",
              "These matter to administrators.",
              List.of(
                  bytes("A JAR", Admin.MAX_JAR_BYTES, REFUSED),
                  bytes("Its contents, unpacked", ClassFiles.MAX_UNPACKED_BYTES, REFUSED),
                  count("Its entries", ClassFiles.MAX_ENTRIES, REFUSED),
                  bytes(
                      "What its static initializers keep", SandboxMain.MAX_PROGRAM_BYTES, REFUSED),
                  count("Triggers", Triggers.MAX_TRIGGERS, REFUSED),
                  bytes("A trigger's definition", Triggers.MAX_SPEC_BYTES, REFUSED),
                  count("Grants", Grants.MAX_GRANTS, REFUSED),
                  count("Characters of a namespace's name", Namespace.MAX_NAME_CHARS, REFUSED),
                  count("Shards", ShardMap.MAX_SHARDS, REFUSED),
                  count("Lanes of a node", Lanes.MAX, REFUSED))));

  private LimitsPage() {}

  static String markdown() {
    return INTRODUCTION + TABLE.stream().map(Group::section).collect(joining());
  }

  private static Limit count(String what, long most, String beyond) {
    return new Limit(what, String.format(Locale.ROOT, "%,d", most), beyond);
  }

  private static Limit bytes(String what, long most, String beyond) {
    if (most % (1 << 20) == 0) {
      return new Limit(what, (most >> 20) + " MiB", beyond);
    }
    return new Limit(what, most % (1 << 10) == 0 ? (most >> 10) + " KiB" : most + " bytes", beyond);
  }
}
