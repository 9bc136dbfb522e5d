package dev.fermata.core.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.WorkflowRecord;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One page of a home's workflows. There is no index, so that listing costs a workflow nothing: a
 * page looks at a bounded number of records, and says how far it came. It writes nothing.
 */
public final class Catalogue {
  /** The order of ids in the store, which is not that of Java's strings. */
  public static final Comparator<String> ID_ORDER =
      Comparator.comparing(id -> id.getBytes(UTF_8), Arrays::compareUnsigned);

  private static final int MOST_RECORDS = 250;
  private static final int MOST_BYTES = 1 << 20;

  private final Store store;
  private final Browse browse;
  private final SortedMap<String, Status> seen = new TreeMap<>(ID_ORDER);
  private int matches;
  private long bytes;

  /** The last id that was read, if the page filled up before the ids ran out. */
  private String reached = "";

  private Catalogue(Store store, Browse browse) {
    this.store = store;
    this.browse = browse;
  }

  static Browsed page(Store store, Collection<Workflow> unsaved, Browse browse) {
    var catalogue = new Catalogue(store, browse);
    catalogue.scan();
    for (var workflow : unsaved) {
      if (catalogue.covers(workflow.id())) {
        catalogue.seen.put(workflow.id(), workflow.status());
      }
    }
    return catalogue.browsed();
  }

  /** Only unfinished workflows have an agenda, so those are found without passing the others. */
  private void scan() {
    var table = browse.getState() == Browse.State.RUNNING ? Table.AGENDAS : Table.RECORDS;
    boolean resumed = ID_ORDER.compare(browse.getAfter(), browse.getPrefix()) >= 0;
    var from = table.key(resumed ? browse.getAfter() + '\0' : browse.getPrefix());
    store.scan(
        from,
        table.end(),
        (key, value) -> {
          var id = Table.workflowOf(key);
          return id.startsWith(browse.getPrefix())
              && read(id, table == Table.RECORDS ? value : store.get(Table.RECORDS.key(id)));
        });
  }

  private boolean read(String id, byte @Nullable [] stored) {
    var record = Stored.parse(WorkflowRecord.parser(), stored);
    seen.put(id, record.getStatus());
    matches += matches(record.getStatus()) ? 1 : 0;
    bytes += stored == null ? 0 : stored.length;
    if (matches >= browse.getLimit() || seen.size() >= MOST_RECORDS || bytes >= MOST_BYTES) {
      reached = id;
    }
    return reached.isEmpty();
  }

  private boolean covers(String id) {
    return id.startsWith(browse.getPrefix())
        && (reached.isEmpty() || ID_ORDER.compare(id, reached) <= 0)
        && ID_ORDER.compare(id, browse.getAfter()) > 0;
  }

  private Browsed browsed() {
    var page = Browsed.newBuilder().setReached(reached);
    int limit = Math.clamp(browse.getLimit(), 1, MOST_RECORDS);
    for (var status : seen.values()) {
      if (matches(status)) {
        page.addWorkflows(withoutResult(status));
        if (page.getWorkflowsCount() == limit) {
          return page.setReached(status.getWorkflow()).build();
        }
      }
    }
    return page.build();
  }

  private boolean matches(Status status) {
    return (browse.getType().isEmpty() || browse.getType().equals(status.getType()))
        && (browse.getState() == Browse.State.ANY || browse.getState() == stateOf(status));
  }

  private static Browse.State stateOf(Status status) {
    if (!status.hasEnding()) {
      return Browse.State.RUNNING;
    }
    return status.getEnding().getCommitted() ? Browse.State.COMMITTED : Browse.State.ABORTED;
  }

  private static Status withoutResult(Status status) {
    return status.hasEnding()
        ? status.toBuilder()
            .setEnding(status.getEnding().toBuilder().clearResult().clearDetail())
            .build()
        : status;
  }
}
